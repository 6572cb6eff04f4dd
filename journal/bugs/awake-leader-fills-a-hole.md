# A leader that was replaced while awake could confirm a submission in the place of its successor's deleted entry

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The successor's bid was deleted before the old leader's next look at the log. The old leader then wrote at that position, and confirmed a submission in a log that had forked.

**Cause.** Only a coordinator that was bidding, or had been out of touch for a failure timeout, looked for a hole before it appended.

**Fix.** It now also looks before each submission, commit, retraction, cancellation and failure. Looking before every append was tried, and let members compute further ahead of a rollback. A hole further back is still found only by the next scrub. No check could rule that out, since an entry can go just after it, and what is appended meanwhile counts once the entry has been put back.

**Test.** `a_leader_that_is_replaced_while_awake_does_not_write_where_its_successors_entry_was` and `a_leader_that_is_replaced_while_awake_retracts_nothing_where_its_successors_entry_was`.

**Cost.** Each such append lists and reads the beacons, and reads one more position, which adds two round trips to the store.
