# A graph with one hub pauses at the loss of a nearly empty worker

**Harm:** a job stops until a worker returns. **Status:** fixed. The loss of the hub's own worker can still pause a job that is short of memory. **Found by:** a tester of the limits.

**How it showed.** `pagerank --weighted` ran on four workers of 450 MiB, and one page had 4 million out-links. Its worker peaked at about 310 MiB, and the others at under 100. One of those was killed, and the job paused for memory, although either light survivor could hold the lost share.

**Cause.** The leader keeps one footprint for the whole job, with each figure from the member that needed the most. So every partition is taken to cost as much as those of the hub's worker.

**Fix.** Where that footprint would pause the job, `Placer::worker_set` tries the survivors alone. Each is priced by the larger of its own footprint and those of the lost members, since nobody else gives a partition up.
The loss of the hub's own worker is still priced as if each of its partitions had a hub. So is any loss under a new leader that has not heard the lost member. A price for each partition would need a new field in the log.

**Test.** `light_survivors_take_a_light_share_however_much_the_owner_of_a_hub_needs`. The tester's case, which is too large for the suite, now goes on without its lightest worker, and also without its heaviest.
The fix does not explain the second of those, so other changes must have lowered that job's footprint too. The case was not run with those alone.

**Cost.** If that price is too low, the job spends one attempt before it pauses.
