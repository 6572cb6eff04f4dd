# The copies of a member that was lost after writing its part were not made again

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core, by reading.

**How it showed.** Found during the fixes. A member died after it had staged its part, while others still wrote. If the member whose copies it held was then lost before it had staged its own,
the job went back to the store's checkpoint, or to its start, however long ago the first loss was. The answer was right.

**Cause.** The part of a member that has finished is durable, so its loss ended no attempt. But only a new attempt makes copies again.

**Fix.** The job [ends such an attempt](../../crates/control/src/job/health/single_copies.rs) if the others still write after as long again as they had been writing, and after two failure timeouts at least. The next attempt
copies the last checkpoint again before it writes. Each such attempt doubles the next wait. The job writes on if the store has that checkpoint or can get it without the lost member, and also if a new attempt would do harm:
[if it would pause](job-without-a-spare-writes-with-single-copies.md), lack part of the checkpoint, have no holder, or find the output full. Two losses within the wait still count as losses together.

**Test.** `the_last_checkpoint_is_protected_again_when_a_worker_is_lost_after_writing_its_part`, `no_part_is_written_again_however_long_the_others_write_after_a_loss`,
`no_part_is_written_again_for_single_copies_if_that_is_needless_or_would_do_harm`

**Cost.** Such a job writes all parts again, and its `attempt` rises, although no superstep is redone. That also holds for a member that has left on SIGTERM before the store took its states.
