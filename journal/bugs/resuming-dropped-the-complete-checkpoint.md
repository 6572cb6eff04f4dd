# An attempt that resumed from a checkpoint without copies dropped the complete one before it

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator, a holder had no room for the checkpoint at which the members stopped for a move. The next attempt resumed from it, one worker was killed, and the job started over, although an older checkpoint had been complete on the peers.

**Cause.** An agreement abandoned every checkpoint but the one that it resumed from, before that one had its copies, and even if it could get none. The simulator's check excused this once the attempt had run.

**Fix.** If the checkpoint to resume from would not survive a loss and an older one would, the members keep the older one until a newer one is complete.

**Test.** `a_complete_checkpoint_outlasts_an_attempt_that_resumes_from_a_newer_one_without_copies`. The simulator now excuses it only after several losses.

**Cost.** Holders that have room for one checkpoint only stay with the older one, until the store has a newer one.

**The tests today.** `a_complete_checkpoint_outlasts_an_attempt_that_resumes_from_a_newer_one_without_copies` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
