# With ordinary memory limits, one loss during a checkpoint lost the checkpoint before it

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** On workers with less than about twice the memory that they need, a worker was killed during a checkpoint while an older one was being uploaded. The job went back to the store's checkpoint, or to superstep 0. One rollback under random faults fits this too: a worker with 128 MiB was lost at the checkpoint of superstep 120, and the job went from 110 on the peers to 70 in the store.

**Cause.** Such a member has memory for two snapshots. It kept the one that was being uploaded, and dropped its part of the complete checkpoint on the peers to take the next.

**Fix.** The member spills that part to scratch instead. If scratch has no room, it keeps the part, and votes against further checkpoints until the upload is over.

**Test.** `without_spare_memory_a_loss_during_a_checkpoint_goes_back_to_the_one_before` and `without_spare_memory_or_scratch_the_next_checkpoint_waits_for_the_upload`. The simulator no longer excuses such members.

**Cost.** While an upload lasts, such a member writes its own state to scratch at each checkpoint, which is as many bytes again as the copies that it writes there. If scratch has no room, a move or the last checkpoint makes it hold a third snapshot for a moment.

**The tests today.** `without_spare_memory_a_loss_during_a_checkpoint_goes_back_to_the_one_before` and `without_spare_memory_or_scratch_the_next_checkpoint_waits_for_the_upload` were removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
