# Owners that had notice were let go in the middle of a hand-over, if no leader had seen the job compute

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in 7 of 200 runs of `--unled`. Members [computed on without a leader](members-dropped-while-loading-compute-on-without-a-leader.md), and the next attempt asked for donors.
Some of its owners had notice too. The leader ended the attempt with the donors before the states had arrived, and let those owners go. The job began again at superstep 0.

**Cause.** The leader took a job that it had never seen loaded to have a checkpoint only while it had reserves. Once those were all seated as donors, it saw nothing to lose.

**Fix.** An attempt that has donors may have a checkpoint too, until its members have said where they resume.

**Test.** `a_checkpoint_that_members_take_after_the_log_has_replaced_their_attempt_is_abandoned` (simulator).

**Cost.** Such owners stay for the hand-over, and are donors in one more attempt.

**Since then.** [The new checkpoints](../checkpoints-outlive-processes.md#what-got-worse) undo this fix. What members compute after their successor has been chosen is abandoned,
and the test now checks that no status shows it as protected.
