# A handle, a wait or a cancellation reached the retry of its job

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** Python's handle of a cancelled job gave the rows of the job that had taken its id. One `cancel` ended both a job and its confirmed retry. By the code, a late write of the first job's history could also replace the second's.

**Cause.** Requests carried only the id, and the ledger forgot a job that was retried.

**Fix.** A request names its job by the key of its submission, which the status shows. A client that has only an id resolves it once. The ledger keeps retried jobs, and a retry has its own folder for its history.

**Test.** `no_request_with_a_jobs_key_sees_or_changes_the_retry_that_has_taken_its_id`, `a_submission_that_is_repeated_after_its_job_was_retried_starts_nothing`, and `test_a_handle_stays_with_its_job_when_a_retry_takes_the_id`.

**Cost.** `wait` and `cancel` make one more request, and coordinators keep one record for each retry.
