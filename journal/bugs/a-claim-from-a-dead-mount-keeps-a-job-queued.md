# A job stayed queued for as long as another cluster's store did not answer

**Harm:** hang. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading. The output, or a folder above it, had a claim from a cluster whose store was on a mount that hung. The job stayed queued and said that this store did not answer.
It never came to the refusal that says how to remove an abandoned claim.

**Cause.** The 75 seconds after which such a claim is taken to stand were checked only between reads of the other log, so a read that never returned escaped them.

**Fix.** The deadline now covers the whole inquiry.

**Test.** `a_claim_is_taken_to_stand_if_its_clusters_store_never_answers`.

**Cost.** None.
