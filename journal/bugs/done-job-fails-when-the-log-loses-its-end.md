# A job that was done was shown as failed once the log had lost the entries of its end

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** It was suspected from the code, and then brought about. If the store was put back to a copy from before a job's output
was published, the job was open again, found its output folder taken, and failed. Its output was whole and was left alone.

**Cause.** The log was the only record of whose files an output holds. `_SUCCESS` is empty, and the claim and the staging are deleted when
the job ends.

**Fix.** `_SUCCESS` carries a receipt, as metadata in a bucket and as an extended attribute on a disk. It has the job's key, a hash of the
parts' names and sizes, and the job's counts. A leader looks for it for each job that it inherits. A file beside the output was
rejected, since every job would leave one behind. On a disk without extended attributes the job is done only if the log still has its
commit, whose checksums the parts must match.

**Test.** `a_job_stays_done_although_the_log_has_lost_its_end`,
`a_job_whose_log_has_lost_its_end_is_not_done_by_an_output_that_is_partial_or_another_jobs` and
`a_job_is_done_with_its_counts_although_the_store_is_put_back_to_a_time_before_its_end`.

**Cost.** The marker is staged after the parts instead of beside them, which is one more write in sequence. An inherited job's failure waits
for [the look](receipt-is-looked-for-only-once.md). The times and the list of workers in such a job's status are those that the log still has.

**The tests today.** `a_job_whose_log_has_lost_its_end_is_not_done_by_an_output_that_is_partial_or_another_jobs` has become `a_job_whose_log_has_lost_its_end_is_not_done_by_another_jobs_output`.
