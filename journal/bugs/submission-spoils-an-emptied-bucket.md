# A submission left a stray entry in a bucket that had been emptied under its leader, and no coordinator would use it

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The submission was not confirmed, but the next coordinator refused the store, because its log had a late entry and no first one.

**Cause.** The leader checked that its last entry was still there only beside the write of the next.

**Fix.** Where it looks for a hole before it writes, it now checks the last entry in the same round trips. An attempt or a checkpoint can still be left behind in this way, so coordinators must still be stopped before a store is emptied or restored.

**Test.** `a_submission_leaves_no_entry_in_a_store_that_was_emptied_under_its_leader`.

**Cost.** One more get for each such entry, which takes no further time.
