# A worker that was evicted while the job loaded was let go with copies that the members had made meanwhile

**Harm:** starting over. **Status:** fixed. **Found by:** a developer, while fixing another bug.

**How it showed.** Found during the fixes, by reading [the fix for the first superstep](a-worker-evicted-in-the-first-superstep-is-no-reserve.md), and then shown on the state machines. A member is evicted while the job loads,
and the store is slow to confirm the attempt without it. The members finish loading meanwhile, compute, and copy a checkpoint to their peers. If another member then dies, the job begins again at superstep 0.

**Cause.** An attempt had no reserves if the one before it was still loading when the roster was drawn up. And since the log said that the job had not loaded, a further loss seemed to risk nothing.

**Fix.** Former members are reserves whenever their attempt could still get a checkpoint, that is unless it is halted or has run out of memory. An attempt that has reserves counts as one that may have a checkpoint.
At first they were kept until the members computed, which held a worker that had notice for the whole load. They now go as soon as the members have agreed that there is no checkpoint.
One that has notice goes at once, unless some member has reported that it computes by the time that the attempt is logged.

**Test.** `what_is_computed_while_an_eviction_is_being_logged_never_shows_as_protected`, and `a_worker_that_is_evicted_during_the_first_load_is_let_go_before_that_ends`.

**Cost.** A worker that a job loses while it loads keeps its executor, and is kept from other jobs, until the members have agreed on where to begin. A further loss in that time may cost an attempt with donors, or the wait for a silent holder.

**Since then.** [The new checkpoints](../checkpoints-outlive-processes.md#what-got-worse) undid this fix. The leader now [halts the members before it replaces their attempt](a-checkpoint-of-a-replaced-attempt-is-abandoned.md).
