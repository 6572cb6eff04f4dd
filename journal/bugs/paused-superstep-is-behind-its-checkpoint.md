# A paused job can show a superstep that is behind its own checkpoint

**Harm:** broken promise, in the status only. **Status:** fixed. **Found by:** `scripts/audit --seed 91166 --rounds 1 --themes sigterm`.

**How it showed.** All members got SIGTERM. The job was paused and later cancelled with `superstep` 93 and `checkpoint_superstep` 94. Nothing was lost.

**Cause.** A paused job shows the superstep that the leader knew of when it paused. The workers then report a checkpoint that no report had named.

**Fix.** The job shows as `recovering` until the members within reach have acknowledged the halt and reported once more. A checkpoint that is completed later still is
logged, but shows only when the job resumes. Raising the superstep during the pause was tried three times and undone, since the job then seems to advance.
The last try did so only under a new leader that had heard no member, and failed in simulator seed 2710002312.

**Test.** `a_paused_job_shows_no_superstep_behind_its_checkpoint` (machines).
