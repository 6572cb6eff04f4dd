# The status listed donors among a job's workers

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes, with real processes. Storage refuses all five members of a job with `--workers 5`, and five spares take their places. While the
old members hand their states on as [donors](worker-stuck-in-a-write-takes-the-only-copies.md), the status lists ten workers, and so does the report of a job that is cancelled then.

**Cause.** The list had every living worker with a rank in the attempt. It is meant to have those that hold part of the job, which a donor does not.

**Fix.** The list leaves donors out, and so does the count of workers in the coordinator's log.

**Test.** `an_evicted_worker_that_still_has_segments_does_not_show_as_one_of_the_jobs_workers`

**Cost.** None.
