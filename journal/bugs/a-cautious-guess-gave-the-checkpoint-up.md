# After a second loss the coordinator took the checkpoint on the peers for lost, and so lost it

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator a worker died just after a move, while another had notice. The coordinator let the second go before the members had agreed where to resume, and the job started over.

**Cause.** The log expects an attempt to resume only from a checkpoint that is certain to be left. The coordinator read that as the most that could be left, so it saw nothing at stake and waited for neither leavers nor silent members.

**Fix.** Until the members have agreed, a job that has ever had a checkpoint on its peers is taken to have one. Leavers are waited for until then in any job that has loaded, since its first checkpoint may not have been reported. The simulator showed that case in two of 12,000 runs.

**Test.** `a_member_that_falls_silent_in_the_recovery_from_two_losses_costs_no_checkpoint`.

**Cost.** A member that falls silent at the very start of a recovery is waited for from two to twelve failure timeouts longer, even if the checkpoint is indeed gone.
