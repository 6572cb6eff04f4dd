# Executors that stall for a failure timeout are ended with the only copies

**Harm:** starting over. **Status:** open. **Found by:** a check of the promises.

**How it showed.** The executors of all four members were stopped for 8 seconds while their workers ran on, as heavy swapping may do. The job went from superstep 1,500 to 0. The same pause of workers and executors together cost nothing. The answer is right.

**Cause.** A worker ends its executor once that has been silent for a failure timeout. It cannot know that the holder's worker is doing the same.

**Fix.** One was tried in the worker alone, and failed. The worker reported the silence at the usual time, and its executor as lost, so that the recovery from one frozen executor was no slower. But it kept the process for twelve
failure timeouts, unless the next attempt seated it first. That made the test pass, but on real processes the job still went from superstep 3,770 to 0, whether three or all four executors stalled. The leader acts on the first report.
It seated the other members at once, they had to end their silent executors to begin, and the third attempt after the stall began from the start within a second, three seconds before the executors would have woken.

So the leader would have to wait for a silent executor that may have the only copies, as it does for a silent worker, and seat no worker whose executor is about to be reported. That needs a state between alive and lost in the workers'
reports, and in the choice of donors, reserves and the salvage, and has not been tried. Merely giving executors longer would delay every recovery from a hung one that its peers do not get given up early.

**Test.** `executors_that_all_stall_for_two_failure_timeouts_keep_their_checkpoint` is expected to fail. It checks only that the process is kept, so a fix needs a check of the checkpoint too.

**Cost.** None.
