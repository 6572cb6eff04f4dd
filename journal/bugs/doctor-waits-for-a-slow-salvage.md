# `doctor` cannot check the workers of a paused job while they save its checkpoint

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes to recovery.

**How it showed.** A job had been paused for 25 seconds, on a store that needed minutes for its checkpoint. `lockstep doctor` waited for free workers until its time limit, and exited with 1, although the cluster was sound. Nothing was lost.

**Cause.** [A pause that lasts now salvages the checkpoint](paused-job-stays-one-loss-from-the-start.md), and a checkup borrows no member that is uploading. A worker has one permit for the store at a time, and the checkup needs it too.

**Fix.** [Checkpoints are files that workers keep](../checkpoints-outlive-processes.md), and the mechanism that had this bug is deleted.

**Test.** `a_checkup_borrows_the_workers_of_a_paused_job_that_uploads_to_a_slow_store`.
