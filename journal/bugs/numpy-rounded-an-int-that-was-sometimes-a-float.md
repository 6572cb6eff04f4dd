# NumPy's functions rounded an int that was sometimes a float

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** `numpy.maximum(min(times, default=math.inf), start)` lost the last eight bits of times in nanoseconds.

**Cause.** What could be either was always made a float.

**Fix.** A variable that has several kinds is a tagged union, and an operation runs for the kind that it has. So does an array whose dtype
depends on the data.

**Test.** `test_each_kind_of_argument_gives_what_python_gives`.

**Cost.** None.
