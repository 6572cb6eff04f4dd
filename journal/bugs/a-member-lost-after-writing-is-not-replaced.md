# The copies of a member that is lost after writing its part are not made again

**Harm:** starting over. **Status:** open. **Found by:** a tester of the core, by reading.

**How it showed.** Found during the fixes, and seen only in the test. A member dies after it has staged its part, while others still write. If the member whose copies it held is then lost before it has staged its own,
the job goes back to the store's checkpoint, or to its start, however long ago the first loss was. The answer is right.

**Cause.** The part of a member that has finished is durable, so its loss ends no attempt. But only a new attempt makes copies again.

**Fix.** None has been tried. A new attempt would have all members write their parts again after every such loss, which `losing_a_worker_that_has_written_its_part_costs_nothing` rules out. It would take
a way to copy states, or to save them, while the members write.

**Test.** `the_copies_of_a_worker_that_is_lost_after_writing_its_part_are_made_again_if_the_others_write_for_long` is expected to fail.

**Cost.** None.
