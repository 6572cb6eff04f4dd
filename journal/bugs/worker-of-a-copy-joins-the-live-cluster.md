# A worker that is started on a copy of the store joins the live cluster

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A backup was restored to another path, and a cluster was started on it as a drill. Its workers joined the live cluster, so the drill's own coordinator got none.
A live job [leaves such a worker out](worker-on-an-old-copy-stops-all-checkpoints.md), at the cost of an attempt. If all of its members come to see only a copy after they have loaded, it computes on without checkpoints in the store, and only the leader's log says so.

**Cause.** A backup has the secret and the live leader's beacon, and a worker obeys the first leader that it hears.

**Fix.** [A store lists the URLs by which it may be used](../store-identity.md), and every process refuses it by any other. What follows is the earlier, partial fix. It stays for an old copy at the store's own URL.

A worker reads its leader's beacon again after a failure timeout. Until it has seen one change, it says so and keeps searching its store, and it goes over to a leader that it finds there.
So the drill's coordinator now gets its workers. They still serve the live cluster until then, and for good if no coordinator is started on the copy.

Two ways to keep such a worker out from the start were rejected. It could wait until its beacon is the leader's latest, as [a client does](command-on-a-copy-reaches-the-live-cluster.md), or until its store has the log entry that a directive names.
But a mount that caches gives the same answers as a copy, for a time that the worker cannot know, so either would keep sound workers out. A file that the worker writes for the leader to find has the same flaw, and fails on a full store too.
Deleting `coordinators/` from the copy avoids the case.

No rule can keep every such worker out and let every sound one in. Take a live store that has stopped taking writes, as a full or a read-only one has, and a copy that was made after its last write. The two have the same
bytes and refuse the same calls if the copy is read-only too, and the leader says the same to both workers. Their paths and devices prove nothing, since machines may mount one store at different places. So a rule that
keeps the copy's worker out also keeps out the spare that a job needs during that outage, and a checkpoint on the peers may depend on that spare. While the store takes writes, a wait for a newer beacon would tell
the two apart, at the price of holding sound workers up for as long as their mounts cache. That was judged the greater harm, since a live job leaves the copy's worker out.

**Test.** `every_process_refuses_a_copy_of_the_store`. `workers_that_are_given_a_copy_of_the_store_go_over_to_the_copys_own_coordinator` shows the earlier fix.

**Cost.** Each worker reads one more beacon in its life. One that sees no change searches the store as if it had no leader.
