# Writes to an array of the module were lost

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** After `BUFFER[0] = 5`, `BUFFER[0]` was still 0 within the same call.

**Cause.** Each mention of a constant array made a new copy.

**Fix.** An array's type says where it may come from, and every write passes one check. A write to a constant is refused. If the array is
only sometimes a constant, the job fails when it is.

**Test.** `test_what_would_mean_something_else_is_refused` and `test_what_only_sometimes_means_something_else_fails_then`.

**Cost.** `total = ZEROS; total += x` no longer compiles. In Python it changed `ZEROS` for all later calls, so write `ZEROS.copy()`.
