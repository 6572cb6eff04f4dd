# A bool as an array's index was taken for a position

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** `counts[weight > 1] += 1` changed one item in a job, and all or none in Python.

**Cause.** Arrays were indexed as lists are, but to NumPy a bool is a mask.

**Fix.** It is refused, with the advice to use `int()`. An index that is only sometimes a bool fails the job when it is one.

**Test.** `test_what_would_mean_something_else_is_refused` and `test_what_only_sometimes_means_something_else_fails_then`.

**Cost.** Such programs no longer compile.
