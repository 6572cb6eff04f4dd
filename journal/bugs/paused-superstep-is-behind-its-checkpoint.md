# A paused job can show a superstep that is behind its own checkpoint

**Harm:** broken promise, in the status only. **Status:** open. **Found by:** `scripts/audit --seed 91166 --rounds 1 --themes sigterm`.

**How it showed.** All members got SIGTERM. The job was paused and later cancelled with `superstep` 93 and `checkpoint_superstep` 94. Nothing was lost.

**Cause.** A paused job shows the superstep that the leader knew of when it paused. The members then salvaged a checkpoint that no report had named.

**Fix.** None yet. Raising the superstep to the checkpoint's was tried and undone. A salvage can end seconds after the pause began, so the job then seemed to advance while it was paused, which breaks
a greater promise. The simulator found that in one of 3,000 seeds of `--peers`. Showing an older checkpoint instead would hide from users that their work is saved.

**Test.** `a_paused_job_shows_no_superstep_behind_the_checkpoint_that_it_has_salvaged` (machines) is expected to fail.

**Cost.** None.
