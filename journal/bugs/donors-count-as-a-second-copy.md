# Donors dropped their last complete checkpoint because a newer one had its second copy on them

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 20,000 runs of `--peers` (seed 1822305062 at `f67d40d`). Two workers with notice handed a half-copied checkpoint to a spare. The spare and one donor were then killed.
The other donor had had all of the checkpoint before, but the job started over.

**Cause.** Members keep an older checkpoint until the newest would survive a loss. That counted the donors' own states as second copies, although donors are about to go.

**Fix.** Only owners count.

**Test.** `what_only_donors_have_a_second_copy_of_does_not_replace_the_last_complete_checkpoint` (recovery).

**Cost.** The older checkpoint is kept until the next attempt's agreement.

**The tests today.** `what_only_donors_have_a_second_copy_of_does_not_replace_the_last_complete_checkpoint` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
