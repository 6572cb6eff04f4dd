# The second of two runs at once loses its worker to a job that was left open

**Harm:** hang. **Status:** open. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Three runs with `--job-id` and one worker each shared a store. One was stopped by SIGTERM, and the other two then overlapped. The stopped job resumed on the last run's worker,
and that run waited for it, even after its own coordinator had become the leader. No data is lost. Cancelling the stopped job frees the worker, and runs with separate stores are not affected.

**Cause.** [A run names its job only to its own coordinator](resumed-run-gives-its-workers-to-a-stopped-job.md). Any other leader takes the run's workers for spares, and gives them to the oldest job. A job that is running never yields.

**Fix.** None has been tried. A run's workers could name their job when they join, which changes the protocol and every choice among free workers.
Giving no workers to inherited jobs that no client follows is not sound, since a run's coordinator may also come to lead a lasting cluster, whose jobs need no client.

**Test.** `the_second_of_two_runs_at_once_keeps_its_worker_from_a_job_that_was_left_open` is expected to fail.

**Cost.** None.
