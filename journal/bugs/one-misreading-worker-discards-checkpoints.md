# One worker that misreads the store has sound checkpoints discarded

**Harm:** starting over. **Status:** open. **Found by:** a check of the promises.

**How it showed.** One worker got a flipped bit in every checkpoint file that it read, while the job resumed from the store. It called both checkpoints damaged, and the job went from superstep 816 to 0. The answer is right.
In the same way, one misread of a compressed input file fails a job, and one of a log entry ends a coordinator.

**Cause.** A file that fails its checksum is taken for damaged on its one reader's word.

**Fix.** None has been tried. Another worker would have to read the same files before the checkpoint is discarded. Evicting the reader for that would cost a sound worker whenever the damage is real, and a change of ranks cannot tell a bad reader from
a checkpoint whose files are all damaged, since the first complaint ends the attempt.

**Test.** `a_worker_that_misreads_every_checkpoint_does_not_make_a_job_with_a_spare_start_over` is expected to fail.

**Cost.** None.
