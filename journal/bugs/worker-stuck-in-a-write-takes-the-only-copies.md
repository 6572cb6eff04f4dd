# A worker that is stuck in a call to storage as its holder dies was evicted with the only copies of its states

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 84,000 runs of the simulator: `lockstep-sim --trace 940049445`. One worker alone is cut off from
storage, and waits for the answer to the write of its part. Two other members die, so it has the only copies of some states. It is evicted,
kept for one more attempt, and evicted again. The job has no checkpoint in the store, and starts over although that worker is alive.

**Cause.** A worker that might have the only copies was kept as a full member for one more attempt. But the thread that writes the parts was also the one that
exchanges inventories and sends copies, and nothing interrupts a call to storage. So the worker took no part in that attempt, and had used its one chance up.

**Fix.** Such a worker is now a *donor*. It gets a rank without partitions in an attempt that only brings the states to their new owners, and it sends them on a thread
of its own, which uses no storage. The job then goes on without it. This replaces the keeping of evicted workers as full members, and the count of their chances.
Moving every call to storage to another thread was considered, but would have touched all reading and writing, and left [the other bug](evicted-worker-takes-states-that-its-holder-has-no-room-for.md).

**Test.** `a_worker_that_is_stuck_in_a_write_hands_the_only_copies_of_the_last_checkpoint_on` has real processes. `a_worker_that_is_stuck_in_a_write_as_its_holder_dies_still_hands_its_copies_on`
aims the fault at a hundred runs of the simulator, of which 89 started over before the fix.

**Cost.** One more attempt when the checkpoint is at risk, as before, but that attempt loads nothing. A donor hands on no partitions, so they are read or built again.
A worker's report says whether its executor has ended. The log's format is the same, but a roster may end in members that own nothing.
