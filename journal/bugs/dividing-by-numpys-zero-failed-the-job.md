# Dividing by NumPy's zero failed the job

**Harm:** failed job. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** `1 / numpy.sqrt(degree)` is infinite at a sink in Python, and raised `ZeroDivisionError` in a job.

**Cause.** NumPy's functions gave Python's floats.

**Fix.** NumPy's scalars have [types of their own](../arrays.md#numpys-numbers), with NumPy's arithmetic.

**Test.** `test_each_kind_of_argument_gives_what_python_gives`.

**Cost.** None.
