# After a restart, a job for the whole cluster took only the first workers back, and failed for memory

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Workers came back a second apart. A job without `--workers` started on the first, and failed with "the graph
does not fit in memory" while the rest stood idle.

**Cause.** Such a job started half a second after any arrival, whatever the cluster had had before, and could never have more
workers than it began with.

**Fix.** While the cluster has fewer workers than it has had, the job waits until none has arrived for 5 s. If it then lacks
memory, it takes as many more as it needs.

**Test.** `a_job_for_the_whole_cluster_waits_for_workers_that_come_back_seconds_apart` and
`a_job_for_the_whole_cluster_takes_the_latecomers_whose_memory_it_needs`

**Cost.** In a cluster that has shrunk, such a job starts no sooner than 5 s after the last arrival or change of leader.
