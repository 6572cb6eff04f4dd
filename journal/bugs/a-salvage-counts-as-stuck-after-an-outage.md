# After a brief outage of the store, a salvage counted as stuck although it uploaded steadily

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A paused job was [saving its checkpoint](a-younger-job-yields-its-only-checkpoint.md) to a slow store, which was full for 8 s. The survivor began
its file anew, but 24 failure timeouts later the job gave its workers up in the middle of that upload, and started from superstep 0.

**Cause.** A member reported that it could not save until a whole try had succeeded, and the leader does not count such a member as getting on.

**Fix.** The member withdraws that report once a try has been writing for 2 s. If the store has room for only a part of the file, every try does that and then fails. So after eight such tries,
only one that comes further than all of them counts. To ask that of every try would not do, since making up for an outage late in a long upload can itself take 24 failure timeouts.

**Test.** `a_try_that_writes_steadily_shows_no_outage_unless_many_have_come_as_far_and_failed`.

**Cost.** If the store has room for only a part of the file, the older job waits for eight or so tries more.

**The tests today.** `a_try_that_writes_steadily_shows_no_outage_unless_many_have_come_as_far_and_failed` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
