# One worker that misread the store had sound checkpoints discarded

**Harm:** starting over. **Status:** fixed. **Found by:** a check of the promises.

**How it showed.** One worker got a flipped bit in every checkpoint file that it read, while the job resumed from the store. It called both checkpoints damaged, and the job went from superstep 816 to 0. The answer was right.

**Cause.** A file that failed its checksum was taken for damaged on its one reader's word.

**Fix.** The leader reads the file that the worker names, and verifies all its checksums. If it is sound, the checkpoint stays and the worker is evicted as unfit, like one that misses a file which is there.
Otherwise the checkpoint is discarded in the same attempt, as before. Asking a second worker was rejected, since real damage would then cost a sound worker and an attempt, and a job of one worker has no second.

At first the worker was still believed if the leader could not read the file within a minute, or if there was nobody else to ask. Such a reading now counts as unknown, and another worker's second opinion decides.
So it does after three attempts in which the leader has found the file sound, since its cache may hide real damage. If nobody can tell, the job tries the checkpoint again until it has spent as long as the work in it took.

[This covers only checkpoints](one-misread-is-still-believed.md). One misread of a compressed input file still fails its job, and one of a log entry ends that coordinator. Both end with an error, and neither discards anything.

**Test.** `a_worker_that_misreads_every_checkpoint_does_not_make_a_job_with_a_spare_start_over`, `damage_that_the_leader_finds_too_is_given_up_at_once_and_costs_no_worker`,
and `damage_that_the_leaders_cache_hides_is_believed_in_the_fourth_attempt`. `a_worker_that_nobody_can_contradict_is_believed_only_after_as_long_as_the_work_took` covers the unknown.

**Cost.** Real damage is given up later by the time that the leader takes to read one file as far as the damage. If that takes everybody over a minute, it is later by as long as the work in the checkpoint took.
