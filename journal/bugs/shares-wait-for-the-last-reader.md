# A slow machine was moved only after it had held up all of the reading

**Harm:** lost time. **Status:** fixed. **Found by:** a developer, in the logs of a run on 32 machines.

**How it showed.** Most machines had nearly all of their input after 10 to 12 seconds, and the reading ended after 29. One machine lost 57% of its time to its host. It read until second 21, which also starved the store's server on it, and it was evicted at second 25.
It gave no splits up sooner, because a row tells the others that it is done only when all of it is, and nearly every row had a reader that waited for that server.

**Cause.** The leader weighs other shares once most members have read, and took the start of the survey for the sign of that. But all members meet to [take over splits](../loading-at-width.md#a-slow-reader) before the survey, so none began it before the last had read.
The two changes were made side by side, and the leader's tests play members that have no such round.

**Fix.** A member has read once its `loaded_fraction` says so.

**Test.** `a_slow_machine_leaves_once_most_have_read_although_none_can_begin_the_survey`

**Gain.** One of eight workers ran for a fifth of the time. The load took 9.6 and 8.6 s, against 11.4 and 11.9, and the answers were verified.

**The shuffle after that move** took 9 s, where the 5 s on 100 machines had been blamed on a loss. Here the move had shifted every range, and a second slow machine sent 500 MB. The run on 100 machines had no move and left no such counts, so its cause is still unknown.
