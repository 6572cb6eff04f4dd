# A worker that got SIGTERM left although nobody had kept what it handed over

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The workers had no room for copies in memory or on scratch, and a spare stood by. SIGTERM to one worker sent the job back to superstep 0.

**Cause.** The members reported that they had stopped for the move, whether or not the leaver's state had been kept.

**Fix.** The leaver hands its state over first, in a round of its own, and that may take whatever memory is free while the computation stands still. If it is still not kept, the members upload that checkpoint, and report their stop only once the store has it.

**Test.** `members_that_have_no_room_for_a_leavers_state_stop_only_once_the_store_has_it` and `what_is_handed_over_takes_the_reserve_only_if_scratch_has_no_room`.

**Cost.** A hand-over has two more rounds. A job that has no room stands still for the upload, or for 15 s at most.

**The tests today.** `members_that_have_no_room_for_a_leavers_state_stop_only_once_the_store_has_it` and `what_is_handed_over_takes_the_reserve_only_if_scratch_has_no_room` were removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
