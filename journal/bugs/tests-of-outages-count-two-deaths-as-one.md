# The tests of outages sometimes counted an attempt that came before the outage

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. On a busy machine, `a_store_that_is_down_for_a_minute_in_any_phase_costs_only_time` ended in
attempt 3 instead of 2. The third attempt had begun before the store went down.

**Cause.** The test kills a worker and another worker's executor while the leader is stopped. The executor's death is reported at once,
but the worker's takes a probe, so the leader can begin an attempt between the two.

**Fix.** The job must end in the attempt that it was in when the outage began. Only after those two deaths may that be the second or the third.

**Test.** That test, and `a_job_waits_for_a_store_that_is_down_in_any_phase`.

**Cost.** None.
