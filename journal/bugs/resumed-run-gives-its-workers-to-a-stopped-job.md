# A resumed `run` gave its workers to an older job that had been stopped

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Two runs on one store had each been stopped by SIGTERM. When the younger was run again, the older job computed, and the command waited for all of it.

**Cause.** [Such runs leave their jobs open](run-cancels-the-job-that-it-should-resume.md), and a run's coordinator served all open jobs by their age.

**Fix.** At first a run named its job to its coordinator, which served that job before all others. That [failed under any other leader](second-run-loses-its-worker-to-a-stopped-job.md), so a run's workers now serve its job alone.

**Test.** `run_on_a_kept_store_gives_its_workers_to_its_own_job_before_older_ones_that_were_left_open`.

**Cost.** A job that was left open gets no workers from the runs of other jobs.
