"""Compiles a vertex program to a shared library for a generic CPU, which needs neither Python nor numba.

numba infers the types of variables and lowers control flow. Its arithmetic is not Python's, so every
operation on data is first replaced by one of ours. From the top down:

- `library`, `entry_points`, `manifest`: what the executor loads.
- `passes`, `copies`: find a second pass over the messages, and a copy that is taken for the value.
- `compiler`: hands each of the program's functions to numba, as often as its `facts` need.
- `translate`, `syntax`: rewrite a function into operations, and refuse what has none.
- `functions`, `containers`, `host`: the operations. `host` knows the executor's C interface.
- `ids`: whether a program can do without the text of string ids.
- `held`, `records`: a value that changes in place, and the words of any datum.
- `arrays`, `collections`, `memory`, `prelude`: those on arrays, lists, sets and dictionaries.
- `comparisons`, `scalars`, `arithmetic`: those on NumPy's numbers and on Python's.
- `unions`: runs an operation for the kind that a value turns out to have.
- `emitter`: the bridge between an operation and numba.
- `references`: frees an array with its last name.
- `kinds`: the types.
- `plain`: which classes are no more than numbers or tuples.
"""
