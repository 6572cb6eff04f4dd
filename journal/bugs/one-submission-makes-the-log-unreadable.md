# One submission with a very large `--workers` wrote a log entry that no coordinator could read

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** `submit --workers 9999999 --min-workers 1` logged an attempt with 40 million partitions. Every coordinator then refused the store for good. A prepared graph that claimed over 2^22 partitions would have done the same.

**Cause.** The number of partitions had no bound, the decoder had one, and nothing checked that what was written could be read.

**Fix.** More than 16,384 workers are refused at submission, and a prepared graph with too many partitions fails its job. Every entry is decoded before it is appended. A submission that does not pass is refused, and any other decision is replaced by its job's failure.

**Test.** `a_job_with_more_workers_or_partitions_than_the_log_can_hold_harms_no_other`, and `a_decision_that_could_not_be_read_back_fails_its_job_instead`.

**Cost.** Each entry is encoded twice and decoded once more.
