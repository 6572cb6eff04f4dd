# One loss just after another worker's SIGTERM started the job over

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A worker got SIGTERM, and before its partitions had moved, a neighbour or that neighbour's
executor was killed. With a store too slow to have a checkpoint yet, the job went back to superstep 0 in 14 of 15 trials on real
processes, although the first worker was alive and had all that was missing.

**Cause.** A worker with notice left as soon as its executor lost a peer, and no team for a recovery included such a worker. One loss
thus counted as two. Likewise, the wait for a silent holder took a member whose executor had died to have its copies still.

**Fix.** A worker with notice outlasts the loss of a peer. If the checkpoint on the peers may depend on it, it is a member of the
next attempt, and leaves once the copies have been made again. None of 21 trials then started over. A member that has broken down
counts as lost when the leader judges whom the checkpoint depends on.

**Test.** `a_checkpoint_outlasts_a_loss_while_another_worker_has_notice` and
`a_silent_worker_is_not_waited_for_because_an_executor_has_died`.

**Cost.** Such a worker leaves later, though still within its 20 s, and the job may take one more attempt, which redoes nothing.
