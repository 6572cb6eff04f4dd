# Owners that had notice were let go in the middle of a hand-over, if no leader had seen the job compute

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in 7 of 200 runs of `--unled`. Members [computed on without a leader](members-dropped-while-loading-compute-on-without-a-leader.md), and the next attempt asked for donors.
Some of its owners had notice too. The leader ended the attempt with the donors before the states had arrived, and let those owners go. The job began again at superstep 0.

**Cause.** The leader took a job that it had never seen loaded to have a checkpoint only while it had reserves. Once those were all seated as donors, it saw nothing to lose.

**Fix.** An attempt that has donors may have a checkpoint too, until its members have said where they resume.

**Test.** `workers_whose_leader_freezes_as_it_drops_them_take_no_checkpoint_that_is_abandoned` (simulator).

**Cost.** Such owners stay for the hand-over, and are donors in one more attempt.

**Since then.** [The new checkpoints](../checkpoints-outlive-processes.md#what-got-worse) undid this fix. The leader now [halts the members before it replaces their attempt](a-checkpoint-of-a-replaced-attempt-is-abandoned.md).
