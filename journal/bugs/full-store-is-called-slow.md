# A store that was full was now and then said to be slow

**Harm:** broken promise. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. On a busy host, `a_cancel_that_waits_for_a_full_store_says_so` failed because `lockstep cancel` said that the store was slow, and named the full disk only a minute later. The coordinator also logged the error at every try.

**Cause.** Between two tries at an entry, the leader checks the entry before it. That check has retries of its own, and their end cleared the task's obstacle even if they had met none.

**Fix.** Retries clear the obstacle only if they have set it.

**Test.** `an_obstacle_outlasts_the_steps_that_succeed_between_its_tries`.

**Cost.** None.
