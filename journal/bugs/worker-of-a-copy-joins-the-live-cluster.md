# A worker that is started on a copy of the store joins the live cluster

**Harm:** broken promise. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A backup was restored to another path, and a cluster was started on it as a drill. Its workers joined the live cluster, so the drill's own coordinator got none.
A live job [leaves such a worker out](worker-on-an-old-copy-stops-all-checkpoints.md), at the cost of an attempt. If all of its members come to see only a copy after they have loaded, it computes on without checkpoints in the store, and only the leader's log says so.

**Cause.** A backup has the secret and the live leader's beacon, and a worker obeys the first leader that it hears.

**Fix.** None has been made. A worker could ask whether its beacon is the leader's latest, as [a client does](command-on-a-copy-reaches-the-live-cluster.md), but it must still join through a mount that caches, and while the store is down.
Deleting `coordinators/` from the copy avoids the case.

**Test.** `a_worker_that_is_given_a_copy_of_the_store_does_not_join_the_live_cluster` is expected to fail.

**Cost.** None.
