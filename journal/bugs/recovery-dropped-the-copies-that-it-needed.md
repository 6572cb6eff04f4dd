# Without scratch space, a survivor threw away the copies that it was about to resume from

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** One of two workers was killed or got SIGTERM. The survivor had a complete checkpoint in memory and no room on scratch, and the job went back to superstep 0.

**Cause.** A new attempt lowered the allowance of memory for copies, and emptied every copy that then fitted nowhere. A build did the same with an allowance of nothing, while the members still counted those copies.

**Fix.** A state that has been kept is never dropped for lack of room: it stays in memory if scratch refuses it. Only copies of partitions are dropped, and only after the transfers. Those can be read or built again.

**Test.** `a_state_that_has_been_kept_stays_although_memory_is_taken_away_and_scratch_has_no_room`.

**Cost.** A worker without scratch space could exceed its limit by the states that it held, which is [mended too](states-that-scratch-refused-passed-the-limit.md).

**The tests today.** `a_state_that_has_been_kept_stays_although_memory_is_taken_away_and_scratch_has_no_room` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
