# A deposed leader that could not reach the store showed a running job as paused, without a word of doubt

**Harm:** broken promise. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading, and then shown in the state machines. A leader is cut off from the store and from its workers, and a standby carries the job on.
Whoever asks the old leader, over HTTP or as a client that cannot reach the store either, reads that the job is paused for want of workers, and might cancel it or restart them.

**Cause.** The reply was marked as in doubt, but only a metric showed that mark. No coordinator can know without the store whether it has been deposed, and it must still answer in an outage.

**Fix.** While a leader is in doubt, the reason of each job that it shows as paused or recovering says that this may be out of date. Nothing final was ever wrong: an end is told only from the
log, and "no such job", a refusal, a submission and a cancellation all wait for the store.

**Test.** `a_deposed_leader_that_takes_a_job_for_paused_says_that_it_may_be_wrong`

**Cost.** None.
