# After the store was put back to a copy from the same attempt, the leader logged files that the restore had wiped

**Harm:** broken promise. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In about one seed of 2,000 of the simulator's `--restore`, the log named a checkpoint whose graph or own file was not in the store. No wrong answer was seen. A recovery that needed such a file treated it as damaged, so it rebuilt the partition from the input or went back to an older checkpoint.

**Cause.** The restored log still has the attempt, so the executors live on. They reported files that they had saved after the copy was made, and the leader logged what members reported without looking at the store.

**Fix.** Every leader lists the files that an entry names before it appends that entry, and asks once more for each that is not listed. A member whose graph file is gone is ordered to save those partitions again. A checkpoint that has lost a file is given up, and no longer holds up the next. The simulator no longer excuses files that a restore has wiped, and fails a run in which one goes without a restore.

**Test.** `a_new_leader_does_not_log_files_that_a_restore_of_the_store_has_wiped`, `a_file_that_is_lost_before_its_checkpoint_is_logged_is_uploaded_again_under_any_leader`, `a_graph_file_that_the_store_has_lost_is_saved_again_once_under_another_name`, and `a_checkpoint_that_the_store_has_lost_holds_up_no_later_one`.

**Cost.** One listing for the graph and one for each checkpoint in the store. A recovery waits for one if the attempt has left files that are not yet logged. The protocol changes.

**The tests today.** `a_checkpoint_that_the_store_has_lost_holds_up_no_later_one` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
