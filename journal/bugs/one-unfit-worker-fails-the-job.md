# One worker whose executors kept dying failed the job, although a spare stood by

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A spare had a limit on its tasks, or its executors were killed as they started. Each attempt took it again, and
after five the job failed and its checkpoints were deleted.

**Cause.** Breakdowns were counted against the job, and barred nobody.

**Fix.** `health/culprits.rs` evicts a worker at its second breakdown without progress. If the job cannot spare it, it changes
ranks with another member, which shows whether the fault follows the partitions. The job fails after five breakdowns only if they
have followed it to a third machine, or if no other machine is left to try. Otherwise it pauses, and tries the worker again ever
later.

**Test.** `workers_whose_executors_keep_dying_are_replaced`,
`a_job_that_cannot_spare_a_worker_whose_executors_keep_dying_pauses_and_keeps_its_checkpoint` and
`a_crash_that_follows_a_partition_fails_the_job_in_a_few_attempts_on_any_cluster`. The simulator deals this fault, and no longer
excuses a failure on one worker's word.

**Cost.** A program that kills its executor without a word may take a few more than five attempts to fail, where its partition
first goes to other workers of the same machine.
