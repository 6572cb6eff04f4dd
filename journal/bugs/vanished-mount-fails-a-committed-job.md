# A committed job failed if its output's mount vanished for a moment

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. An empty mount point made the staged parts look removed, so the job failed and deleted its
checkpoints.

**Cause.** Publishing took a missing source for proof of a loss.

**Fix.** On a disk, a source counts as lost only if something else of the job can be seen: a staged file, a published one, or the folder of
claims. Otherwise the job waits, and says why.

**Test.** `a_committed_job_outlasts_a_mount_that_vanishes`.

**Cost.** None.
