# A member that misses the saved graph and is not heard for a failure timeout can still fail the job

**Harm:** starting over. **Status:** open. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes, in 3 of 55 tries. The input has changed since it was loaded, one worker cannot see the saved graph, and 55% of its packets to the leader are lost. The job fails for its changed input.

**Cause.** The leader [waits a failure timeout](one-worker-discards-sound-checkpoints.md) for word that a rebuild was needless. It then believes the other members, although that one is still unheard.

**Fix.** Waits of 0.1 s and of a failure timeout have each narrowed this. What is left to try is to end the attempt without the unheard member, and to fail the job only if the rebuild fails again.

**Test.** `a_rebuild_does_not_fail_the_job_while_the_member_that_caused_it_is_unheard` is expected to fail.

**Cost.** None.
