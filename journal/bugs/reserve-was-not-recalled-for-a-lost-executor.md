# An evicted worker was not asked for its copies when their holder lost only its executor

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 16,000 runs of the simulator. One of two members is evicted, and stays in reserve with all states. In the
next attempt the other's executor freezes and is ended. The job starts over beside the sound reserve.

**Cause.** A reserve was recalled only when a worker was lost, and only to a newcomer's seat. A member that loses its executor keeps its seat.

**Fix.** A reserve that gets no seat is a [donor](worker-stuck-in-a-write-takes-the-only-copies.md) whenever a member or its executor is gone and the checkpoint is at risk.

**Test.** `a_checkpoint_outlasts_an_eviction_and_the_end_of_the_only_other_executor_in_the_recovery`

**Cost.** One more attempt in that case.
