# A paused job can show a superstep that is behind its own checkpoint

**Harm:** broken promise, in the status only. **Status:** fixed. **Found by:** `scripts/audit --seed 91166 --rounds 1 --themes sigterm`.

**How it showed.** All members got SIGTERM. The job was paused and later cancelled with `superstep` 93 and `checkpoint_superstep` 94. Nothing was lost.

**Cause.** A paused job shows the superstep that the leader knew of when it paused. The members then salvaged a checkpoint that no report had named.

**Fix.** [Checkpoints are files that workers keep](../checkpoints-outlive-processes.md), and the mechanism that had this bug is deleted.

**Test.** `a_paused_job_saves_a_checkpoint_that_was_taken_after_the_last_report`.
