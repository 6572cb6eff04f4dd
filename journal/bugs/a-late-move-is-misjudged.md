# A move that was logged late lost the checkpoint under a new leader, and cost a rollback when nothing was missing

**Harm:** starting over. **Status:** fixed. **Found by:** a developer, while fixing another bug.

**How it showed.** Found during the fixes, by reading [the fix for late moves](a-leaver-goes-before-its-move-has-resumed.md). If the members have computed on by the time that their move is logged,
those that it leaves out may have the only copies of part of the newest checkpoint. A leader that took over just then began the move as if it were on time, and the members went back to the store's
checkpoint or to the start. A leader that did see the members go on replaced the move by two more attempts, even if they had all that they had reached.

**Cause.** The leader guessed from reports what the members held. A new leader has no reports of the attempt before, any leader's may be out of date, and none says which copies are where.

**Fix.** The members decide, since their inventories show exactly what they have. If a move has reserves, and the members could agree only on an older checkpoint than the newest of which one of them has a part,
they agree on nothing, keep all that they have, and ask for donors. That also covers a state that was handed over and has been damaged since. The permission to ask follows from the log, so every leader gives the same.
Whenever such a move is replaced before its members have agreed, its reserves are waited for and seated. Only a move may ask, so it happens once.

**Test.** `the_members_of_a_move_ask_for_donors_and_keep_their_part_if_they_lack_some_of_the_newest_checkpoint`, `a_new_leader_that_cannot_reach_a_slow_worker_which_has_just_left_repeats_nothing`,
`a_leaver_hands_on_if_its_move_fails_before_the_members_have_read_the_checkpoint` and `a_late_move_is_no_rollback_if_the_members_have_all_that_they_had_reached`.
The simulator no longer excuses the loss of a worker's copies merely because it had notice.

**Cost.** The plan of an attempt and a member's report each have one more field. The log is unchanged. A late move links its members and exchanges inventories before it is replaced.
A move that ends for a broken link before its members have agreed is followed by an attempt with donors, which raises `attempt` by one more.

**The tests today.** `the_members_of_a_move_ask_for_donors_and_keep_their_part_if_they_lack_some_of_the_newest_checkpoint` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
