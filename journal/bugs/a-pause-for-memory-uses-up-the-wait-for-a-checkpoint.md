# A pause for memory uses up the wait for a checkpoint

**Harm:** starting over. **Status:** open. **Found by:** a tester of recovery.

**How it showed.** A restore failed once, and then the job's workers were down for longer than it had worked. Two workers that were too small for its graph were up meanwhile, so it was paused for lack of memory.
The others returned with their disks in two waves, 8 s apart, and the first two started from superstep 0 at once. Without the small workers, the job waited for the second wave and kept its work.
The guarantees say that time in which a job could not have run does not count.

**Cause.** The fix of [an earlier bug](an-outage-uses-up-the-wait-for-a-checkpoint.md) counts the time after a failed restore while `has_enough_workers` in `crates/control/src/job/durability/mod.rs` holds.
That only compares a number of workers with `--min-workers`, and does not ask whether they could hold the graph.

**Test.** `audit/aimed/test_small_survivors.py` is expected to fail with the small workers, and passes without them.
