# One machine's misread could still fail a job, cost its checkpoint or end a coordinator

**Harm:** starting over. **Status:** fixed. **Found by:** the author of [the fix for misread checkpoints](one-misreading-worker-discards-checkpoints.md).

**How it showed.** These were seen only in the tests. None gives a wrong answer.

- A member misreads every file of a checkpoint, and no worker can take its place. The job discards the checkpoint in its fourth attempt.
- A coordinator misreads a log entry once, and exits. This part is fixed: it believes a fault in the log only when two readings in a row find the same.

**Cause.** Only checkpoints get a second opinion. That ends after three attempts, since the leader's own cache may hide real damage.

**Fix.** Another worker now reads the file too, on another machine if there is one. After the three attempts the complaint is believed only if that worker does not find the file sound. With one worker, nothing tells a lasting misread from damage that the leader's cache hides.

**Test.** `a_job_that_cannot_spare_a_worker_that_misreads_keeps_its_checkpoint` passes.
`a_coordinator_outlasts_one_misread_of_a_log_entry` passes.

An input file [now gets a second reading](../pinned-input.md), as `a_gzip_input_that_fails_its_checksum_for_one_reader_is_left_to_a_second_opinion` shows.

**Cost.** One more reading of a file that a member calls corrupt.
