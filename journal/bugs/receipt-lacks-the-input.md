# A job that was done again by its receipt passed a changed input, if it had been restored as queued

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. The store was put back to a copy from while the job was queued, and the job was done again by
[its receipt](done-job-fails-when-the-log-loses-its-end.md). Its input was then changed. Submitting it again only warned that the job had
not started, and exited with 0 for an output of the old input.

**Cause.** The fingerprint of the input was only in the entry of the job's start, which the log had lost.

**Fix.** The receipt has that fingerprint too, and the leader logs it with the job's end. It goes before that of a start in the log, which
may be of a second run that began before the receipt was found.

**Test.** `a_job_that_is_done_again_knows_which_input_it_has_read`.

**Cost.** The receipt has a new field, and so have the last entries of a job that is done by one. Older logs and receipts are still read, but
an older release refuses a log that has the field. For a receipt of an older release, the warning is all that can be given.
