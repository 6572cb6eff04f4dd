# Workers with notice were let go unsaved as soon as their attempt began to compute

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fixes.

**How it showed.** Found during the fixes, in two ways. One of two workers got SIGTERM, and the other was killed before the move had resumed. Or the leader died with a worker, and the other members got SIGTERM
during the recovery. The leavers resumed from the checkpoint on the peers and left within a second, so the job went back to the store's.

**Cause.** A job waits for a checkpoint for no longer than a rollback would cost, and it put that cost at nothing. In the first case it counted the supersteps at the notice, when the status had only
those that the log was certain of. In the second, neither the new leader nor the members had timed a superstep yet.

**Fix.** The count is at least the superstep that the members have resumed from. Until a superstep has been timed, unsaved ones are worth the longest wait. The time that the members
took to load after the notice is not charged to the wait.

**Test.** `the_last_leaver_saves_the_checkpoint_however_long_the_job_has_loaded` and
`leavers_are_not_let_go_because_a_new_leader_has_yet_to_learn_how_long_a_superstep_takes` (machines).

**Cost.** Such workers stay longer, within the same limit of 15 seconds.
