# A worker that had the only copies was left out, because it had been kept for them once before

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator a worker that could not reach the store was kept once for the sake of the checkpoint. Later its holder was killed, and the job went on without both and started over.

**Cause.** Each worker had that chance once in a job's life, so that the job could not try it for ever.

**Fix.** It has the chance again whenever the attempt has lost a member or a member's executor. That cannot repeat without new faults.
[Donors](worker-stuck-in-a-write-takes-the-only-copies.md) have since replaced this fix.

**Test.** `a_checkpoint_outlasts_an_eviction_and_three_losses_in_a_row`.

**Cost.** One more attempt after such a loss.
