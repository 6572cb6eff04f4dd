# A job shows as paused while its next attempt is on its way to the log

**Harm:** a wrong status. **Status:** fixed. **Found by:** the test of a job that stays with its build, in 2 of 120 runs under load.

**How it showed.** Two workers died some milliseconds apart. The job was paused in attempt 1, then recovering, and then paused in attempt 2, although no worker of its build had come.

**Cause.** The leader decides anew in each step. It had sent the rollback for the first loss to the log, and showed the pause for the second before that entry had arrived.

**Fix.** `Succession::step` shows a recovery until the entry has arrived, unless the log is obstructed.

**Test.** `a_job_is_not_paused_while_its_next_attempt_is_on_its_way_to_the_log`. The test of builds now reads the attempt once the log has caught up, and also checks that no worker of the new build ever got a rank in the job.

**Cost.** No work is lost by it.
