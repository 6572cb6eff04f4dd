# A replaced leader acted on an attempt or a checkpoint that it had logged in the place of its successor's lost entry

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. In the state machines, the store lost a successor's bid before the old leader had seen it, and kept the entry after it. The old leader logged an attempt in the hole and applied it. Until its next read of the log it could direct workers, and delete checkpoints that the successor's entries name.

**Cause.** Attempts and checkpoints are spared the look for a hole, which takes two round trips. The hash chain kept the two histories from being read as one, but only from the next read on.

**Fix.** Beside each create, the leader gets the position after it. If an entry is there that does not follow the new one, the leader exits without applying its own. Looking before every append was tried again, and made moves redo a superstep. The new entry stays in the hole, so the lost one must be put back over it, as the reason says.

**Test.** `an_attempt_or_a_saved_graph_does_not_count_in_the_place_of_a_successors_lost_entry`.

**Cost.** One more get for each append, which takes no further time.
