# An evicted worker was not asked for its copies if their holder's executor ended while the eviction was being logged

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 40,000 runs of the simulator. One of two members is evicted, and stays in reserve with all states. The other's
executor dies while the next attempt's entry is on its way to the log. The job starts over beside the sound reserve.

**Cause.** The loss was reported for the attempt that was over, where it changed nothing any more. The worker began the next attempt with a fresh executor, so that
attempt was sound as far as the leader could tell, and its members agreed on the best checkpoint that they had.

**Fix.** If an attempt has reserves, the leader tells each member whether it counted on that member's executor when it staffed the attempt. A worker that has lost
that executor starts no other, and reports a breakdown. The reserves are then [called on](reserve-was-not-recalled-for-a-lost-executor.md).
A new leader does not know what its predecessor counted on, and assumes all members. The first fix lacked that, which the simulator showed.

**Test.** `a_checkpoint_outlasts_the_end_of_the_only_other_executor_while_an_eviction_is_logged`

**Cost.** One more attempt in that case, and one more field in an assignment.
