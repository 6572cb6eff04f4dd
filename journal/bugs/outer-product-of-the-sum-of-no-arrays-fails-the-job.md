# `numpy.outer` of the `sum` of no arrays fails the job

**Harm:** failed job. **Status:** open. **Found by:** a tester of the compiler's changes.

**How it showed.** NumPy's `outer`, `dot` and `array` of `sum(messages)` fail a job at a vertex without messages. Plain Python runs
them, and so did jobs until [that sum became the number 0](sum-of-no-arrays-was-an-array.md).

**Cause.** NumPy makes an array of the number, with another shape than a message's or with no axis. A compiled variable has one shape.

**Fix.** None yet. The failure advises `start=numpy.zeros(...)`, with which the job gives what it gave before.

**Test.** `test_numpy_takes_the_sum_of_no_arrays_for_an_array`, which is expected to fail.

**Cost.** None yet.
