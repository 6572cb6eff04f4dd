# Beside a standby, a committed job that its storage refused could not be cancelled after 15 minutes

**Harm:** broken promise. **Status:** fixed. **Found by:** a comparison of the documents with each other.

**How it showed.** A job has published its first part, and the storage refuses the second. The guarantees let `cancel` end it after 15 minutes. With one standby that took about an hour.

**Cause.** Coordinators take turns at a job whose files are held up, in case the fault is one machine's. Each new leader counted the refusal from its own first try, so only a turn of over 15 minutes accepted the cancellation.

**Fix.** The log carries the time for which the job has been refused, as it does the waits for absent workers and for a build. A new leader counts on from there. That time only allows a cancellation, and never makes a job give up by itself.

**Test.** `a_committed_job_that_has_been_refused_for_15_minutes_can_be_cancelled_beside_a_standby`.

**Cost.** The log has one more field, and a refused job adds an entry every 10 s for those 15 minutes. Each change of leader can lose about 10 s of the count.
