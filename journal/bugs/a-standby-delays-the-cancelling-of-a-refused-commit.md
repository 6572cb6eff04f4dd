# Beside a standby, a committed job that its storage refuses cannot be cancelled after 15 minutes

**Harm:** broken promise. **Status:** open. **Found by:** a comparison of the documents with each other.

**How it showed.** A job has published its first part, and the storage refuses the second. The guarantees let `cancel` end it after 15 minutes. With one standby that takes about an hour.

**Cause.** Coordinators take turns at a job whose files are held up, in case the fault is one machine's. Each new leader counts the refusal from its own first try, so only a turn of over 15 minutes accepts the cancellation.

**Fix.** None yet. The log could carry the time waited, as it does for absent workers and for a build.

**Test.** `a_committed_job_that_has_been_refused_for_15_minutes_can_be_cancelled_beside_a_standby` is expected to fail.

**Cost.** None so far.
