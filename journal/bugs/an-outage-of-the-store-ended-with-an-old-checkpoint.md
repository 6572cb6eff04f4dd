# After an outage the store first got the checkpoint from before it

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. However long the store was down, the upload that was being retried kept its snapshot. The loss of an owner with its holder soon afterwards redid all that had been computed in the outage.

**Cause.** No snapshot was offered to the store while the last was incomplete there.

**Fix.** If every member has been refused for two seconds and has saved nothing of it, the checkpoint gives way to the next that the peers take. One of which any part is saved is finished first, so a flaky store still gets some, and the next is then ordered at once.

**Test.** `a_checkpoint_that_the_store_refuses_gives_way_to_the_newest_unless_a_member_is_getting_through`.

**Cost.** The first try after an outage may be abandoned for a newer checkpoint.

**The tests today.** `a_checkpoint_that_the_store_refuses_gives_way_to_the_newest_unless_a_member_is_getting_through` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
