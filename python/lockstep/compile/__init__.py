"""Compiles a vertex program to a shared library for a generic CPU, which needs neither Python nor numba.

numba infers the types of variables and lowers control flow. Its arithmetic is not Python's, so every
operation on data is first replaced by one of ours. From the top down:

- `library`, `entry_points`, `manifest`: what the executor loads.
- `compiler`: hands each of the program's functions to numba, as often as its `facts` need.
- `translate`, `syntax`, `sharing`: rewrite a function into operations, and refuse what has none.
- `functions`, `containers`, `host`, `arithmetic`: the operations. `host` knows the executor's C interface.
- `arrays`, `collections`, `memory`, `prelude`: those on arrays, lists, sets and dictionaries.
- `emitter`: the types, and the bridge between an operation and numba.
- `plain`: which classes are no more than numbers or tuples.
"""
