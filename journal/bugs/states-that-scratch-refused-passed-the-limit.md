# A worker without scratch space passed its memory limit by the states that it held

**Harm:** memory. **Status:** fixed. **Found by:** not recorded; the guarantees already admitted it.

**How it showed.** The guarantees admitted it, for a recovery or a move.

**Cause.** States that scratch refused stayed in memory, and no stage counted them. An owner took in any amount of messages, and a move took a third snapshot where there was room for two.

**Fix.** Each stage counts them. If the copies that a member holds for others do not fit, it drops them, after their owners have been served, and says so. An owner that has room for a state's messages neither in memory nor on scratch is left out, while the sender keeps them. A move waits for the upload, as a checkpoint does.

**Test.** `states_that_scratch_refuses_take_what_is_spare_and_copies_go_if_that_is_too_little`, `what_scratch_has_no_room_for_is_counted_and_an_owner_takes_no_more_of_it_than_it_has_memory_for` and `without_spare_memory_or_scratch_a_move_takes_no_third_snapshot`. No test measures a whole process in this state.

**Cost.** With neither spare memory nor scratch space, a worker that gets SIGTERM behind a slow upload may leave by a rollback to the last checkpoint on the peers.

**The tests today.** `states_that_scratch_refuses_take_what_is_spare_and_copies_go_if_that_is_too_little`, `what_scratch_has_no_room_for_is_counted_and_an_owner_takes_no_more_of_it_than_it_has_memory_for` and `without_spare_memory_or_scratch_a_move_takes_no_third_snapshot` were removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
