# The second of two runs at once lost its worker to a job that was left open

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Three runs with `--job-id` and one worker each shared a store. One was stopped by SIGTERM, and the other two then overlapped. The stopped job resumed on the last run's worker,
and that run waited for it, even after its own coordinator had become the leader. Reading found two more cases: a run without `--job-id` waited for a stopped job in the same way, and a run whose job was queued
for an obstacle kept all free workers of a lasting cluster from other jobs.

**Cause.** [A run named its job only to its own coordinator](resumed-run-gives-its-workers-to-a-stopped-job.md). Any other leader took the run's workers for spares, and gave them to the oldest job. A job that is running never yields.

**Fix.** A run with `--store` names its job to its workers instead, and draws the id first if it was given none. They name it in their reports, so every leader knows. Such a worker serves no other job, except that
a checkup may borrow it, and no other job counts on it. The run's job passes the queue, but only on its own workers. Coordinators no longer favour any job.

Keeping the workers only while their job lacks some would not do. The job may have started on workers that then leave, and would find its own taken. Giving no workers to inherited jobs that no client follows
is not sound either, since a run's coordinator may also come to lead a lasting cluster, whose jobs need no client.

**Test.** `the_second_of_two_runs_at_once_keeps_its_worker_from_a_job_that_was_left_open`, `the_job_of_a_run_passes_the_queue_but_only_on_its_own_workers`,
`other_jobs_neither_wait_for_the_job_of_a_run_nor_count_on_its_workers`, and `runs_that_share_a_store_keep_their_workers_from_a_job_that_was_left_open_whoever_leads`.
The simulator's `--runs` has such workers among faults.

**Cost.** A worker's report has one more field, so the protocol changes. If a run's job starts on a lasting cluster's spares, the run's own workers stand idle.
