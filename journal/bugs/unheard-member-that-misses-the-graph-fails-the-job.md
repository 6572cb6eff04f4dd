# A member that missed the saved graph and was not heard for a failure timeout could still fail the job

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes, in 3 of 55 tries. The input had changed since it was loaded, one worker could not see the saved graph, and 55% of its packets to the leader were lost. The job failed for its changed input.

**Cause.** Only [that member](one-worker-discards-sound-checkpoints.md) could tell the leader that the rebuild was needless, while any member could report that it had failed.

**Fix.** Waits of 0.1 s and of a failure timeout for the other reports each only narrowed this. The members exchange inventories between reading and rebuilding, and those now say who has missed a file.
So the report that has a rebuild's trouble also names the member that caused it, and the wait is gone.

**Test.** `every_member_of_a_rebuild_names_the_one_that_has_missed_the_saved_graph` (recovery) and `a_rebuild_does_not_fail_the_job_while_the_member_that_caused_it_is_unheard` (machines).

**Cost.** An inventory has one more field, and a flag in a member's progress has become a rank.
