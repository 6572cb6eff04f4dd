# A resumed `run` gave its workers to an older job that had been stopped

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Two runs on one store had each been stopped by SIGTERM. When the younger was run again, the older job computed, and the command waited for all of it.

**Cause.** [Such runs leave their jobs open](run-cancels-the-job-that-it-should-resume.md), and a run's coordinator served all open jobs by their age.

**Fix.** A run with `--store` and `--job-id` names its job to its coordinator. That job counts as the oldest, and free workers are kept for it from before its submission, whenever it lacks some and is not stranded. Other jobs are not shut out altogether, since runs that share a store at the same time also share a leader.

**Test.** `run_on_a_kept_store_gives_its_workers_to_its_own_job_before_older_ones_that_were_left_open`.

**Cost.** While such a coordinator leads and its job lacks workers, other jobs get none. They still get any that it leaves over, [even those of a second run](second-run-loses-its-worker-to-a-stopped-job.md).
