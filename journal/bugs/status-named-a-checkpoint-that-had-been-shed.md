# The status named a checkpoint on the peers whose copies had given way to messages

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; the guarantees already admitted it.

**How it showed.** The guarantees admitted it. A loss then went back to the store's checkpoint, and the coordinator had not hurried that one, nor waited for a silent owner.

**Cause.** The member that had let go stopped naming the checkpoint, but the coordinator took the newest that any member named.

**Fix.** The member reports at once which checkpoint it has shed. The status, the schedule of uploads and the price of a rollback then leave it out, and any loss counts as a risk to it.

**Test.** `a_status_names_no_checkpoint_on_the_peers_that_they_have_lost` and `a_member_that_lets_go_of_copies_says_so_at_once`.

**Cost.** Reports have one more field.

**The tests today.** `a_member_that_lets_go_of_copies_says_so_at_once` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
