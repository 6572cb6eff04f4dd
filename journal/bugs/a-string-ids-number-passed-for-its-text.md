# The number of a string id passed for its text

**Harm:** wrong answer. **Status:** fixed for text that is made of an id, and for comparing `vertex.id` with a string. **Found by:** a newcomer's programs.

**How it showed.** On a graph of string ids, `str(vertex.id)` gave `"3"`, and `vertex.id == "a"` was never true.

**Cause.** Programs see a number for each string, since no worker has all the strings. A compiled program cannot use text at all, but an interpreted one can.

**Fix.** The interpreter gives such ids as a subclass of `int` that raises for both, with the line. Within `print`, `logging`, `raise` or `assert` one is shown as `#3`.
[Looking an id up in a set of strings](a-string-id-was-in-no-set-of-strings.md) needed another fix, because Python then calls only its hash. Arithmetic and NumPy's arrays give plain numbers.

**Test.** `test_the_number_of_a_string_id_does_not_pass_for_its_text`.

**Cost.** An interpreted program on string ids makes an object for each id that it reads. That was not measured.
