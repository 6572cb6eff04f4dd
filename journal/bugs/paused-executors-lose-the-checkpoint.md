# Executors that stall for a failure timeout are ended with the only copies

**Harm:** starting over. **Status:** open. **Found by:** a check of the promises.

**How it showed.** The executors of all four members were stopped for 8 seconds while their workers ran on, as heavy swapping may do. The job went from superstep 1,500 to 0. The same pause of workers and executors together cost nothing. The answer is right.

**Cause.** A worker ends its executor once that has been silent for a failure timeout. It cannot know that the holder's worker is doing the same.

**Fix.** None has been tried. The worker would have to report the silence and keep the process, and the leader would have to wait for it as for a silent holder.

**Test.** `executors_that_all_stall_for_two_failure_timeouts_keep_their_checkpoint` is expected to fail.

**Cost.** None.
