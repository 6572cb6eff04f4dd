# A new leader lets the last worker with notice go unsaved if little is at stake

**Harm:** starting over. **Status:** open. **Found by:** a tester of the fixes.

**How it showed.** Found during the fixes. Of a job's two workers, one was killed and the other got SIGTERM, and the leader died. The standby let the leaver go after 0.3 to 1.8 seconds, and the job went back to the store's
checkpoint, which cost about as much computing. Without the takeover, the leaver saved the checkpoint in two runs of three. The answer is right.

**Cause.** This is from reading the code. A new leader expects the dead member for a while, and a salvage waits for the answer of every member that is not lost. Meanwhile the wait for the leaver runs out,
since it is no longer than a rollback would cost. Nothing else keeps the leaver, because the other member is known to be dead.

**Fix.** None has been tried. The salvage could do without the answers of members whose ports are closed, or the leaver's wait could begin only once the job has paused and no member is expected.

**Test.** `the_last_leaver_saves_the_checkpoint_under_a_new_leader_although_little_is_at_stake` is expected to fail.

**Cost.** None.
