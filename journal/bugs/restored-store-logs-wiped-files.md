# After the store is put back to a copy from the same attempt, the leader logs files that the restore has wiped

**Harm:** broken promise. **Status:** open.

**How it showed.** Found during the fixes. In about one seed of 2,000 of the simulator's `--restore`, the log names a checkpoint whose graph or own file is not in the store. No wrong answer was seen. A recovery that needs such a file treats it as damaged, so it rebuilds the partition from the input or goes back to an older checkpoint.

**Cause.** The restored log still has the attempt, so the executors live on. They report files that they saved after the copy was made, and the new leader logs what members report without looking at the store.

**Fix.** None has been tried. A leader could list the job's folder before it logs files under an attempt that it has inherited. Members would then have to be told to save the missing ones again, or the job would get no further checkpoint in the store.

**Test.** `a_new_leader_does_not_log_files_that_a_restore_of_the_store_has_wiped`, which is expected to fail.

**Cost.** None.
