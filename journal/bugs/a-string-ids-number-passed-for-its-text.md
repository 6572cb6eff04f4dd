# The number of a string id passed for its text

**Harm:** wrong answer. **Status:** fixed. **Found by:** a newcomer's programs, and for the default of `source` a tester of Python programs.

**How it showed.** On a graph of string ids, `str(vertex.id)` gave `"3"`. After a first fix, arithmetic and NumPy's arrays still gave plain numbers. In compiled code, `bool(vertex.id)` was false for the first string,
and `int(vertex.id)` was its place. A `VertexId` that was never set was written as the first string, and `source=1` as a default began a search at the second.

**Cause.** The engine has a number for each string, and programs computed with it.

**Fix.** [An interpreted program has the strings](a-string-id-was-in-no-set-of-strings.md). The compiler first tries a type of ids that can only be kept, sent, compared and used as keys.
A program that needs more is interpreted on string ids. An unset id is the empty string in both, and a default that is a number is refused.

**Test.** `test_compiled_ids.py`.

**Cost.** A program that takes ids for numbers is compiled a second time, and is interpreted on strings. [The journal](../real-string-ids.md) has the times.
