# A migrated backup published a job that the live cluster had cancelled

**Harm:** other promise. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** An upgrade was rehearsed on a backup. Its jobs had been cancelled in the live cluster, so no claim showed that it was a copy, and its cluster wrote a live output folder.

**Cause.** An old store has no record of its URL, and only a claim that was still there counted as evidence.

**Fix.** A started job without its claim [refuses the migration](migration-without-an-outputs-disk.md), and the operator is sent to `store adopt`. A queued job need not have claimed its output yet, so one without a claim is held until somebody resumes it.

**Test.** `a_store_is_not_migrated_while_a_started_job_lacks_its_claim` and `a_queued_job_that_had_not_yet_claimed_its_output_is_held_and_runs_once_it_is_resumed`.

**Cost.** None.
