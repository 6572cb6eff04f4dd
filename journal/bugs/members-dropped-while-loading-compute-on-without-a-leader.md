# Members that were dropped while they loaded could compute on without a leader, and were then let go with the only copies

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 42,000 runs of the simulator (`--trace 1820086454` at `f67d40d`). The leader and two of three members were given notice while the job loaded. The leader logged an attempt
without those two, and left before it had told anybody. The members finished loading and computed eleven supersteps. The next leader's attempt began at superstep 0. The answer was right.

**Cause.** The two were [reserves](a-worker-evicted-while-loading-is-no-reserve.md), but a reserve was called in only after a further loss. The remaining member lacked part of the checkpoint, and agreed on superstep 0.

**Fix.** The members of such an attempt ask for donors if they lack states, as those of a late move do. This holds when it drops several members of an attempt that the leader has not seen get beyond its start or the store's checkpoint.
In other cases the leader seats donors by itself. If the members of every attempt with reserves asked, a worker that froze in the middle of a checkpoint would be waited for in vain.

**Test.** `members_are_halted_before_the_log_replaces_their_attempt` and `workers_that_fall_silent_while_the_job_first_loads_cost_one_attempt_and_no_wait` (machines).
The simulator has a test too. The seed above no longer deals the fault, so that test deals it on purpose (`--unled`).

**Cost.** If several members fall silent during an attempt's first checkpoint, the job may take one more attempt, and wait for them as it does for any silent holders.

**Since then.** [The new checkpoints](../checkpoints-outlive-processes.md#what-got-worse) undid this fix. The leader now [halts the members before it replaces their attempt](a-checkpoint-of-a-replaced-attempt-is-abandoned.md).
