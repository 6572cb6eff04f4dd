# One worker that misread the store had sound checkpoints discarded

**Harm:** starting over. **Status:** open. **Found by:** a check of the promises.

**How it showed.** One worker got a flipped bit in every checkpoint file that it read, while the job resumed from the store. It called both checkpoints damaged, and the job went from superstep 816 to 0. The answer was right.

**Cause.** A file that failed its checksum was taken for damaged on its one reader's word.

**Fix.** The leader reads the file that the worker names, and verifies all its checksums. If it is sound, the checkpoint stays and the worker is evicted as unfit, like one that misses a file which is there.
Otherwise the checkpoint is discarded in the same attempt, as before. Asking a second worker was rejected, since real damage would then cost a sound worker and an attempt, and a job of one worker has no second.

The worker is still believed if the leader cannot read the file within a minute, and after three attempts without progress in which the leader has found that checkpoint's files sound. The leader's own cache may hide real damage,
and the job would otherwise wait for ever. So a job that gets no other worker to take the misreader's place still loses the checkpoint, after seven failure timeouts.

[This covers only checkpoints](one-misread-is-still-believed.md). One misread of a compressed input file still fails its job, and one of a log entry ends that coordinator. Both end with an error, and neither discards anything.

**Test.** `a_worker_that_misreads_every_checkpoint_does_not_make_a_job_with_a_spare_start_over`, `damage_that_the_leader_finds_too_is_given_up_at_once_and_costs_no_worker`,
and `damage_that_the_leaders_cache_hides_is_believed_in_the_fourth_attempt`. `a_worker_is_not_believed_because_the_leader_cannot_read_the_file_for_a_minute` is expected to fail.

**Cost.** Real damage is given up later by the time that the leader takes to read one file as far as the damage, and by a minute at most. No format or protocol has changed.
