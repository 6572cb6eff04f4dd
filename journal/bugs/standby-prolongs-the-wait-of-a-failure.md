# With a standby, an inherited job's failure waited far longer than 15 minutes

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A job that a new leader had inherited was to fail while its output was out of sight. It was still paused after
16 minutes, kept its workers from the next job, and did not say why it was to fail.

**Cause.** [The wait for the receipt](receipt-is-looked-for-only-once.md) counted as storage that holds the leader up. So the coordinators took turns,
and each began the 15 minutes anew.

**Fix.** The wait is shown, together with the failure that it puts off, but is no reason for a standby to take over.

**Test.** `a_standby_does_not_prolong_the_wait_of_a_failure_for_the_outputs_disk`.

**Cost.** If only the leader lacks the output's disk, no standby takes over to find the receipt of a job that is about to fail. The job then fails after
15 minutes, and its output stays as it is. A change of leader for another reason still begins the wait anew.
