# A worker that storage refused was evicted with the only copies, if its holder died at the same time

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator one worker's mount turned read-only, and its holder was killed before the next attempt was logged. The job started over.

**Cause.** An evicted worker was recalled only after a loss in a later attempt. When both came in one attempt, the next began without either.

**Fix.** A member that is evicted for its trouble with storage is let off, if the next team would otherwise risk the checkpoint. That attempt makes the copies again before it uses storage.
[Donors](worker-stuck-in-a-write-takes-the-only-copies.md) have since replaced this fix.

**Test.** `a_worker_that_storage_refuses_as_another_dies_goes_at_once_and_costs_no_checkpoint`, and `a_checkpoint_outlasts_an_eviction_while_another_worker_has_notice`.

**Cost.** One more attempt for each such worker.
