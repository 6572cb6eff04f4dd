# A sum of tuples of any length added their ids

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** With `combiner=sum` and messages of `tuple[VertexId, ...]`, the messages `(1,)`, `(2,)` and `(4,)` became `(7,)`. Lists were joined.

**Cause.** A sum adds tuples field by field, as it does records. For a tuple of any length, Python's `+` joins, and either may be meant.

**Fix.** Such a sum is refused when it is declared, with the two types that say what is meant.

**Test.** `test_a_sum_of_tuples_of_any_length_is_refused`.

**Cost.** There is none.
