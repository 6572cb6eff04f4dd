# A job that cannot spare a member keeps single copies for the rest of its write

**Harm:** starting over. **Status:** fixed. **Found by:** reading [the fix for a member that is lost after writing](a-member-lost-after-writing-is-not-replaced.md).

**How it showed.** It was seen only in the test. A job needs all four of its workers, and one dies after it has staged its part. Its states then have one copy for as long as the others write. If their holder is lost before it has staged its own part, the job goes back to the store's checkpoint.

**Cause.** Only a new attempt makes copies again, and this job would have to pause for one. Only halted members salvage a checkpoint.

**Fix.** [Checkpoints are files that workers keep](../checkpoints-outlive-processes.md), and the mechanism that had this bug is deleted.

**Test.** `a_job_that_needs_all_its_workers_saves_the_states_of_one_that_is_lost_during_a_long_write`.
