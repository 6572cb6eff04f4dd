# Sound workers were evicted for a source that could not send, and the job started over

**Harm:** starting over. **Status:** fixed. **Found by:** a run of the tests under load.

**How it showed.** One of four machines can exchange no files, and another is lost. In 5 of 40 runs on a busy machine, the job then evicted a sound worker and went back to its start.

**Cause.** The leader evicted the first machine for failing to read, but still chose a checkpoint that only that machine had. Its readers failed in turn, and one was evicted if it happened to report alone. The bad machine then came back as a member, and a member's segments were offered without their fragments.

**Fix.** A member that is evicted for failed reads counts as cut off, so its checkpoint is chosen only once it has passed its files on. The segments of a member that has ever been evicted are offered with their fragments. The unchanged test then passed 60 of 60 runs.

**Test.** `the_others_are_not_sent_for_files_to_a_member_that_could_not_get_theirs`, and `a_member_that_can_exchange_no_files_costs_no_checkpoint_when_another_is_lost`.

**Cost.** None.
