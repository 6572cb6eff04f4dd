# `numpy.outer` of the `sum` of no arrays fails the job

**Harm:** failed job. **Status:** fixed. **Found by:** a tester of the compiler's changes.

**How it showed.** NumPy's `outer`, `dot` and `array` of `sum(messages)` fail a job at a vertex without messages. Plain Python runs
them, and so did jobs until [that sum became the number 0](sum-of-no-arrays-was-an-array.md).

**Cause.** NumPy makes an array of the number, with another shape than a message's or with no axis. A compiled variable has one shape.

**Fix.** A union's tag holds its array's shape too, so a variable may have several. The three functions and `copy` take a number as NumPy does,
and an axis of length 1 is broadcast.

**Test.** `test_numpy_takes_the_sum_of_no_arrays_for_an_array`, and these functions with each kind of argument in `test_functions.py`.

**Cost.** A variable that holds arrays of two shapes now compiles. An operation that suits only one fails the job when it meets the other.
