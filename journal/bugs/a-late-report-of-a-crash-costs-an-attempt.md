# A late report of a crash cost an attempt

**Harm:** time. **Status:** fixed. **Found by:** CI, where a program that aborts on every worker failed in attempt 3 instead of 2.

**Cause.** One worker's crash began the next attempt before another's executor had reported its own. The worker dropped that report as out of date, and then took the executor's exit for a breakdown of unknown cause.
Under load, the next attempt was also given to an executor that had reported its crash and not yet exited. That failed the test in 9 runs of 40.

**Fix.** A report of a crash ends the worker's present attempt, whichever attempt it names, and the next attempt gets a fresh executor.

**Test.** `a_crash_that_is_reported_after_the_next_attempt_has_begun_counts_in_that_one`. The test that found it is unchanged.
