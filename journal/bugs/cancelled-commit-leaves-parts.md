# A job that was cancelled while its commit was stuck could have parts in its output

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A committed job can be cancelled while its first part is refused. If a copy succeeded just then,
the job ended as `cancelled` although its output was not empty.

**Cause.** The output was last looked at before the cancellation was logged. A copy could be on its way, or come from a deposed leader.

**Fix.** After the cancellation is logged, the staging is deleted and the output is listed. The job counts as `cancelled` only if the
deletion succeeds and the output is empty. Otherwise it fails, and says that the output is incomplete unless it has `_SUCCESS`.

**Test.** `a_committed_job_counts_as_cancelled_only_if_nothing_is_published_and_nothing_can_be`.

**Cost.** On a disk that has become read-only, `cancel` ends such a job as `failed`.
