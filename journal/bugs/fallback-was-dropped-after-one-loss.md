# A complete checkpoint was dropped for a newer one that had never had its copies

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator a holder had no room for the newest checkpoint, a worker was lost, and the job resumed from that checkpoint. Another loss then started it over, although the one before it would have survived both.

**Cause.** The members kept an older checkpoint only if it would still survive any loss. The first loss had taken some of its copies.

**Fix.** If none would survive any loss, they keep the last that was complete, for as long as they have all of its partitions.

**Test.** `a_checkpoint_that_a_loss_has_left_without_copies_outlasts_a_newer_one_that_has_never_had_them`.

**Cost.** The inventories have one more field.

**The tests today.** `a_checkpoint_that_a_loss_has_left_without_copies_outlasts_a_newer_one_that_has_never_had_them` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
