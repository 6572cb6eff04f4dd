# A lost worker's late files stayed beside an output in a bucket

**Harm:** broken promise. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** A worker that staged a part after its job's end, and died before it could take that back, left the file and its upload until the next job for that output.

**Cause.** The staging was deleted at the job's end and once more a failure timeout later.

**Fix.** A job in a bucket that has given up any attempt ends as [unsettled](../output-settlement.md), so its staging is deleted again until it expires. An upload whose worker died before recording it is empty, and cannot be told from another program's, so it stays.

**Test.** `what_a_lost_worker_stages_in_a_bucket_long_after_its_jobs_end_is_removed`.

**Cost.** A few requests for each such job, at intervals that grow to five minutes.
