# Comparing an array's item gave Python's bool instead of NumPy's

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** `if ~(numpy.linalg.norm(step) < 1)` was always true, and the sum of two comparisons could be 2.

**Cause.** Being NumPy's was a flag on the whole compilation, which only a constant set.

**Fix.** NumPy's scalars have [types of their own](../arrays.md#numpys-numbers), and the flag is gone.

**Test.** `test_each_kind_of_argument_gives_what_python_gives` and `test_a_generated_program_means_what_it_does_in_python`.

**Cost.** None. Programs that the flag refused now compile, and agree with Python.
