# An evicted worker's copies are not used once all members of an attempt that it has missed are lost

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator, in seed 1880005194 of `--peers`.

**How it showed.** A worker was evicted for its full disk, handed its states on, and stayed in reserve with all of the checkpoint. The only member left ran out of memory, and was killed early in the next attempt, before it had made any copies. The reserve then got a seat with a new executor, and the job began again from its input.

**Cause.** An attempt may abandon a checkpoint, and only its members know whether it has. So a reserve that has missed several attempts is trusted only beside a member of all of them. Here none was left.

**Fix.** [Checkpoints are files that workers keep](../checkpoints-outlive-processes.md), and the mechanism that had this bug is deleted.

**Test.** `a_worker_that_has_missed_two_attempts_gives_the_checkpoint_although_their_members_are_lost`.
