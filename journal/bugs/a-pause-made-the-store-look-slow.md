# A pause during a small save made a job read its input again

**Harm:** time. **Status:** fixed. **Found by:** `below_its_minimum_a_job_pauses_until_workers_return_with_old_or_empty_disks`, which failed in 8 of 18 runs on a busy host.

**Cause.** Members build lost partitions again if that seems quicker than reading the saved graph, and judge the read by the time that saving took. For a few kilobytes that time is only latency and the member's own pauses.
We found this by reading the code. The test would also fail if its kills came before the graph was saved.

**Fix.** The time counts only if a member has saved 1 MiB.

**Test.** `a_pause_while_a_few_bytes_are_saved_does_not_make_the_store_slow`.
