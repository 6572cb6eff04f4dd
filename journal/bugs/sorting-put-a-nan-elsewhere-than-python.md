# Sorting put a NaN elsewhere than Python does

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** The median of readings with one gap differed between a job and Python.

**Cause.** Where a NaN ends up depends on which pairs a sort compares, and ours compares others.

**Fix.** The job fails when two items have no order. Items that end up as neighbours are always compared, so no such pair escapes.

**Test.** `test_what_only_sometimes_means_something_else_fails_then`.

**Cost.** One more comparison for each step of a merge.
