# A certificate that was wrong for a moment ended the attempts of a job that had already reached its bucket

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A bucket's server showed an untrusted certificate for 30 s, as a gateway does while it is being replaced. A job that was writing its output went through eight attempts, on its way
to being failed, and one that was reading its input failed at once. Both used to wait.

**Cause.** [An earlier fix](untrusted-certificate-of-a-bucket-is-waited-for.md) took such an answer for a mistake in the endpoint, in every phase of a job.

**Fix.** The coordinator has reached the input and the output before any member uses them, so the endpoint is right. A member therefore waits, with the reason shown, for a wrong certificate, a proxy's 407 and a proxy's 404 to a listing. So does
the check of the listed files before the commit. Whether a process has had an answer before could not decide it, since each job has new executors.

**Test.** `a_job_that_has_reached_its_bucket_waits_while_something_else_answers_in_its_place`.

**Cost.** A job still fails, with the reason, if this happens just as it starts, since nothing then tells it from a wrong endpoint. If no worker trusts a certificate that the coordinator trusts, the job waits and says so.
