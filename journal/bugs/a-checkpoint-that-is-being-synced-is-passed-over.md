# A checkpoint that was being synced as the executors died was passed over

**Harm:** one interval of work is redone. **Status:** fixed. **Found by:** `bench/loss-costs`.

**How it showed.** All executors of an `sssp` were killed at superstep 23, and it resumed from 2 although every disk had a newer file. The test of that loss failed when its kills came apart.

**Cause.** A segment was reported only after its sync, or after a second. The leader chose from the reports that it had, and the next attempt abandoned the rest.

**Fix.** A worker tells of a segment before its executor gets the acknowledgement, and again once it is synced. So the report of a member that has failed or halted lists all that it wrote.
If a checkpoint lacks only segments of members that have done neither, the leader halts the attempt, and chooses when they have answered.
At first the early report let each checkpoint release the one before its sync had ended, so that a slow disk kept none through a loss of power. The oldest one that is being synced now stays.

**Test.** `a_checkpoint_whose_last_segment_is_unreported_as_an_executor_dies_is_resumed_from` and `a_segment_that_was_never_written_is_not_waited_for`. `a_checkpoint_stays_until_it_is_synced_although_newer_ones_come_sooner` covers the slow disk. The test of the loss of all executors kills them one after another again.

**Cost.** Such a recovery takes one more round trip, or up to a fifth of the failure timeout if a member does not answer. The loss of a worker waits for nothing new. A worker sends one more report for each checkpoint.
