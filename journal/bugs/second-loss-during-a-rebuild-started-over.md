# A second loss while the first worker's partitions were being rebuilt made the job start over

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A worker was killed during the rebuild that followed another's loss. The job went back to superstep 0, although the peers had had a checkpoint.

**Cause.** The lost copies of the state were made again only after the partitions had been read or built, which is the longest part of a recovery.

**Fix.** The members copy the state as soon as they have agreed on it. A build no longer discards such copies when it takes their memory away.

**Test.** `a_second_loss_during_a_rebuild_resumes_from_the_same_checkpoint`. The simulator now also kills a second worker during a recovery.

**Cost.** None.
