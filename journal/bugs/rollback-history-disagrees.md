# The history and the count of redone supersteps disagreed about where a rollback began

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The tests of copies on peers had lost their upper bound on `supersteps_redone`, because the count could exceed what the history said.

**Cause.** The history took the superstep from the log's entry, and the count took it from the moment when that entry had been written. Members' reports kept coming in between.

**Fix.** The history takes the later figure too, and the tests now ask for equality.

**Test.** `a_rollback_begins_at_the_furthest_superstep_that_was_reported_before_it_was_logged`, and `finish` in the tests of copies on peers.

**Cost.** None.
