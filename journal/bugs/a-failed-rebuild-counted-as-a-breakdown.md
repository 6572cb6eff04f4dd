# A rebuild that failed and was then done another way counted towards failing the job

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 140,000 runs of the simulator (`--peers --trace 1502016132`). Four executors were killed before the job
had got further than it had been. A full scratch disk also stopped one rebuild of lost partitions. The job failed with "5 attempts broke down without progress".

**Cause.** A member whose rebuild fails in a way that the next attempt avoids reported that as `Trouble::Broken`, so that it would be held against neither the job's input
nor its memory. But the coordinator counts those as breakdowns, against both the worker and the job.

**Fix.** Such a member reports `Trouble::RebuildFailed`. The first of those since the job last advanced only ends its attempt. Further ones are still breakdowns,
since the note that the rebuild has failed is lost with the executor that has it, and the attempts must have an end.

That fix was not enough, as `--peers --trace 100029139` showed. Four executors were killed, and one of them had that note, so a second rebuild failed and counted as the fifth breakdown.
Each breakdown now allows one more failed rebuild. The attempts still have an end, since the breakdowns themselves are counted.

**Test.** `a_failed_rebuild_is_no_breakdown_unless_it_recurs` and `a_rebuild_that_fails_again_after_a_breakdown_is_not_a_further_one`.

**Cost.** One more kind of trouble in the protocol. A job that keeps breaking down may take twice as many attempts to fail.
