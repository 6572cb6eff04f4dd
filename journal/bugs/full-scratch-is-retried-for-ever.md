# A job whose messages outgrew the scratch disks was tried again for ever, and blocked the queue

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A program without a combiner forwarded every message to all neighbours. Each worker filled its disk and was evicted, was taken back after its bar, and filled it again in the same superstep. The next job stayed queued.

**Cause.** A full disk was reported as an unfit worker, whoever had filled it, and such attempts were never counted.

**Fix.** A member reports an overflow if the job's messages on its machine take more than a tenth of the full disk. The coordinator moves that member's partitions elsewhere. It fails the job after three such attempts without progress if no machine is left to try, or after eight if two machines were among them. It never does so for one small disk among others, or if the trouble began only when the job was short of workers. A disk that is full of others' data is still an outage, which is waited for with its reason shown.
The first version still hung if the job advanced once more after the first eviction: it then counted as short of workers, through its own evictions. Workers that were evicted for an overflow no longer count as missing.

**Test.** `messages_that_fill_every_scratch_disk_fail_the_job_on_any_cluster`, `a_flood_fails_its_job_although_the_job_advanced_after_the_first_eviction`, `one_small_scratch_disk_never_fails_a_job`, `a_short_handed_job_whose_messages_fill_the_scratch_disks_waits_for_workers` and `a_job_whose_messages_outgrow_the_scratch_disks_fails_and_says_so`.

**Cost.** The protocol has one more kind of trouble.
