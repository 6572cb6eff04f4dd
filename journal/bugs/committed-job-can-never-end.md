# A job whose output had no hard links, or could not be written, could neither end nor be cancelled

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs, starting from a limit that the documents admitted.

**How it showed.** The job computed everything and committed. Its links were then refused for ever.

**Cause.** Nothing tried a link before the commit, and publishing retried a refusal without end.

**Fix.** A job publishes a trial file within its staging folder before it starts, and an output folder that exists must be writable. If the
storage refuses after the commit all the same, the job can be cancelled while nothing is published, and fails after 15 minutes. That also
ends a job whose first part is larger than the 5 GiB that S3 copies in one request.

**Test.** `an_output_that_takes_no_links_or_no_deletions_is_refused_before_the_job_starts` and
`a_committed_job_whose_output_refuses_it_can_be_cancelled_and_otherwise_waits`.

**Cost.** Five more small writes before each job starts. A committed job whose rights are not restored within 15 minutes then failed. It [now waits](passing-faults-still-fail-some-jobs.md) until it is cancelled.
