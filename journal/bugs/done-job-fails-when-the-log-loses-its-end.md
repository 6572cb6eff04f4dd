# A job that was done is shown as failed once the log has lost the entries of its end

**Harm:** broken promise. **Status:** open.

**How it showed.** It was suspected from the code, and then brought about. If the store is put back to a copy from before a job's output was published, the job is open again, finds its output folder taken, and fails. Its output is whole and is left alone.

**Cause.** The log is the only record of whose files an output holds. `_SUCCESS` is empty, and the claim and the staging are deleted when the job ends.

**Fix.** No reason advises emptying a folder that has `_SUCCESS` any more. Calling the job done from the names and sizes of the parts was rejected, since another job's answer can have the same ones. What is left to try is a lasting receipt beside each output, with the job's key and the fingerprint of its files. That would leave a file behind for every job.

**Test.** `a_job_stays_done_although_the_log_has_lost_its_end` is expected to fail. `a_log_that_has_lost_a_jobs_end_leaves_its_output_alone_and_does_not_advise_emptying_it` passes.

**Cost.** None.
