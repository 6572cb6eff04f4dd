# Arrays of ints did not wrap as NumPy's do

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A vectorised MinHash gave other signatures in a job than in Python.

**Cause.** Their items were Python's ints, of 128 bits.

**Fix.** NumPy's scalars have [types of their own](../arrays.md#numpys-numbers), and NumPy is asked for the type of each result. Its ints
wrap at 64 bits, and an array of ids is unsigned unless the graph has a negative id.

**Test.** `test_each_kind_of_argument_gives_what_python_gives` and `test_an_array_of_ids_is_unsigned_unless_an_id_is_negative`.

**Cost.** A job that counted on 128 bits there needs `int()` around the item, as it always did in Python.
