# Two tests of joiners took a slow job for a hang

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. With ten or more threads waiting for each core, `workers_that_join_a_job_which_began_without_them_get_their_share` and `a_worker_that_was_taken_for_lost_returns_to_its_job` gave up after 180 s, while their jobs were advancing steadily.

**Cause.** Each test takes about two minutes of processor time, and waited for all of a job at once. The limit on one wait is there to find hangs.

**Fix.** They wait for 20 supersteps at a time. The workload and the assertions are unchanged.

**Test.** The same tests.

**Cost.** None.
