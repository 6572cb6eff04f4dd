# A run's job did not ask a stranded job for its workers

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix, by reading.

**How it showed.** Found during the fixes, and seen only in the test. A run's job stayed paused although it could have resumed with the workers of a stranded job that had been submitted before it.

**Cause.** A run's job [counts as the oldest](resumed-run-gives-its-workers-to-a-stopped-job.md). But the check of which stranded jobs would never yield to it still went by the order of submission.

**Fix.** At first that check put the run's job first too. Now [no other job gets a run's workers](second-run-loses-its-worker-to-a-stopped-job.md), and no job counts as older than it is.

**Test.** `the_job_of_a_run_gets_back_its_workers_although_a_stuck_job_was_submitted_before_it`.

**Cost.** None.
