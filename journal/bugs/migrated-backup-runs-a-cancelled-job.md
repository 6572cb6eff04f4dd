# A migrated backup published a job that the live cluster had cancelled

**Harm:** other promise. **Status:** fixed for a backup that has a started job. **Found by:** a tester of the operator's tools.

**How it showed.** An upgrade was rehearsed on a backup. Its jobs had been cancelled in the live cluster, so no claim showed that it was a copy, and its cluster wrote a live output folder.

**Cause.** An old store has no record of its URL, and only a claim that was still there counted as evidence.

**Fix.** A started job without its claim [refuses the migration](migration-without-an-outputs-disk.md), and the operator is sent to `store adopt`. A backup whose open jobs are all queued has no such evidence, since a queued job need not have claimed its output yet.

**Test.** `a_store_is_not_migrated_while_a_started_job_lacks_its_claim`.

**Cost.** None.
