# Leavers that have the only copies can wait too long to be donors

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** While a job read lost partitions from a slow store, an owner and its holder got SIGTERM. A copy of their states took 5.5 seconds. They waited for the load, began a move, and became donors too late. The job went from superstep 200 to 0. The answer is right.

**Cause.** The job waits up to 15 seconds for an attempt that is loading, and a new leader begins that wait anew. [A slow move](move-uses-up-the-notice.md) uses the notice up likewise.

**Fix.** [Checkpoints are files that workers keep](../checkpoints-outlive-processes.md), and the mechanism that had this bug is deleted.

**Test.** `leavers_hand_the_checkpoint_on_while_the_job_loads`.
