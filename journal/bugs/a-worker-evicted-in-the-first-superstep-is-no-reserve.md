# A worker that was evicted in the first superstep was let go with copies that the members had made meanwhile

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in `--trace 1810007578`. The store refused one member's upload in superstep 0, and was slow to confirm the attempt without that member. The members had a
checkpoint of superstep 4 on their peers by then. The evicted worker ended its executor, another member died, and the job began again at superstep 0.

**Cause.** An attempt had no reserves if the one before it was still in its first superstep, since there was no checkpoint to keep. But the roster is drawn up before its entry is appended, and the members compute on meanwhile.

**Fix.** Former members are reserves in the first superstep as in any other.

**Test.** `what_is_computed_while_an_eviction_is_being_logged_never_shows_as_protected`.

**Cost.** A worker that a job loses in its first superstep keeps its executor, and is kept from other jobs, until the members compute again.

**Since then.** [The new checkpoints](../checkpoints-outlive-processes.md#what-got-worse) undid this fix. The leader now [halts the members before it replaces their attempt](a-checkpoint-of-a-replaced-attempt-is-abandoned.md).
