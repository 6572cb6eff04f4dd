# Small spares, or another program's files, failed a job that fitted

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of checkpoints and recovery.

**How it showed.** While a worker was away for a minute, three spares with small disks were tried, and the job failed for good. So did one whose scratch disk
another program had half filled for two minutes.

**Cause.** Three failing sites blamed the job, even if its own members were free of the failure. An overflow was given no time to pass, whoever had filled the disk.

**Fix.** Failures of any kind on spares alone do not blame a job that still has one of its first members to try. An executor reports `CrowdedOut` if other files
took a tenth of the disk when it was emptiest in the attempt. Measuring only at the attempt's start failed, because a member that still held most of the last attempt's messages took its siblings to hold as many. The job then tries again, with backoff, until there is room.

**Test.** `spares_that_share_a_fault_do_not_fail_a_job_whose_own_members_are_free_of_it` and `a_job_outlasts_any_fault_of_others_and_leaves_its_workers_to_the_next_job_meanwhile`.

**Cost.** A program that floods a disk which it shares with other files pauses, and says how much each takes. It fails only under `lockstep run`.
