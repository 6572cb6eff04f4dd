# A pause for memory used up the wait for a checkpoint

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of recovery.

**How it showed.** A restore failed once, and then the job's workers were down for longer than it had worked. Two workers that were too small for its graph were up meanwhile, so it was paused for lack of memory.
The others returned with their disks in two waves, 8 s apart, and the first two started from superstep 0 at once. Without the small workers, the job waited for the second wave and kept its work.
The guarantees say that time in which a job could not have run does not count.

**Cause.** The fix of [an earlier bug](an-outage-uses-up-the-wait-for-a-checkpoint.md) counted the time after a failed restore whenever the job had `--min-workers`, whether or not they could hold the graph.

**Fix.** The time of a pause counts only if the placement finds a set of workers for the job, among which may be those that it has evicted.

**Test.** `time_with_only_a_worker_that_is_too_small_does_not_count_either`, and `audit/aimed/test_small_survivors.py`.

**Cost.** None.
