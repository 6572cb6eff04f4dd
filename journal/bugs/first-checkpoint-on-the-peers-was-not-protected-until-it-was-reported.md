# A job's first checkpoint on the peers was not protected until a member had reported it

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 15,000 runs of the simulator: `lockstep-sim --peers --trace 1340003811`. The first checkpoint on the peers is
complete, and a loss ends the attempt before any member has reported it. A second loss ends the next attempt before its members agree on where to resume. A worker
that has notice, and the only copies of some states, is then left out, and the job starts over from superstep 1.

**Cause.** Until the members of an attempt have agreed, the leader held that they might be ahead of the store only if it had heard of a checkpoint on the peers.

**Fix.** It holds so of any job that has loaded and saves checkpoints, as the handover already did. Going by the superstep that the last attempt had reached would have covered only one further loss.

**Test.** `a_first_checkpoint_outlasts_a_notice_and_three_losses_although_nobody_has_reported_it`

**Cost.** A job without a checkpoint that has a second fault at the very start of a recovery may wait for a silent member, or take an attempt with donors, as one with a checkpoint does.
