# A recovery dropped the log that it needed

**Harm:** lost time. **Status:** fixed. **Found by:** the profile of a replay on 800 workers, and a test that failed now and then.

**How it showed.** Survivors computed again. `a_loss_while_writing_is_replayed_if_it_takes_the_final_checkpoint` once replayed none of its 300 supersteps.

**Cause.** The plan's working memory [evicted the log](../cheaper-replay.md). Besides, a worker cleared its log when it could not read a checkpoint's segment, and in any attempt that only writes. Such an attempt also made it forget that
the job had spanned several machines. The leader makes one if it has not yet heard of all lost disks. That fits the test's failure, whose logs were not kept.

**Fix.** The log outlasts all of these.

**Test.** `the_log_outlasts_an_attempt_that_finds_the_final_checkpoint_unreadable`. The eviction needs large partitions, and has only a benchmark.

**Cost.** A recovery that can replay may plan on fewer threads.
