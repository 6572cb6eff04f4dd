# A job stayed paused for a whole upload to a slow store, although its links worked again

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fixes.

**How it showed.** A regression of [an earlier fix](outage-between-workers-starts-over.md). The links between four workers failed for 40 s, and the store was slow. The job paused to save its checkpoint, and stayed paused for 190 s after the links had healed.

**Cause.** That pause ended only with the salvage. Only an attempt can show that the links work again, and none was made.

**Fix.** After four failure timeouts, a salvage that is not expected to end within as many again gives way to an attempt with the same members, which keep their states. If that fails, the salvage begins anew, with twice the time.
Leaving the salvage out when the job has no team without the evicted workers was rejected, since a spare that joins later would then make it go on without its checkpoint.

**Test.** `evictions_that_leave_the_job_all_of_its_checkpoint_do_not_wait_for_the_store`. On real processes the job ran 2 to 22 s after the links had healed, with its checkpoint.

**Cost.** If the links stay broken and the upload is long, the pause takes up to about three times as long as the upload, and an attempt more for each doubling.
