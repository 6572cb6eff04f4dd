# A migration without an output's disk stranded its jobs

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `store migrate` succeeded while the disk was away. The job then waited for ever for its token, and a second migration did nothing.

**Cause.** A missing claim was passed over, although a started job always has one.

**Fix.** The migration refuses before it changes anything, and says to mount the disk.

**Test.** `a_store_is_not_migrated_while_a_started_job_lacks_its_claim`.

**Cost.** None.
