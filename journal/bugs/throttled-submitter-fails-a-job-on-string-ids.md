# A throttled submitter fails a job on string ids

**Harm:** a needless failure. **Status:** open. **Found by:** a tester of outputs and the queue.

**How it showed.** The input was Parquet with string ids, and its bucket answered `SlowDown` during the submission. The job later failed with "pass --ids string".

**Likely cause.** Only the submitter infers the kind of the ids. At an outage it leaves the listing to the coordinator, so the job is logged with numbers for ids.

**Test.** `test_a_job_on_string_ids_outlasts_a_bucket_that_throttles_its_submitter` is expected to fail. It runs only with `--runxfail`.
