# Executors that stall for a failure timeout are ended with the only copies

**Harm:** starting over. **Status:** fixed. **Found by:** a check of the promises.

**How it showed.** The executors of all four members were stopped for 8 seconds while their workers ran on, as heavy swapping may do. The job went from superstep 1,500 to 0. The same pause of workers and executors together cost nothing. The answer is right.

**Cause.** A worker ends its executor once that has been silent for a failure timeout. It cannot know that the holder's worker is doing the same.

**Fix.** [Checkpoints are files that workers keep](../checkpoints-outlive-processes.md), and the mechanism that had this bug is deleted.

**Test.** `executors_that_all_stall_for_two_failure_timeouts_keep_their_checkpoint`.
