# A worker whose scratch disk was full was evicted at once, although it had the only copies of its states

**Harm:** starting over. **Status:** fixed. **Found by:** a reader of the simulator's trace of another bug.

**How it showed.** Found during the fixes, in the trace of [an open bug](evicted-worker-takes-states-that-its-holder-has-no-room-for.md). A worker says that it
is unfit as its holder is lost or leaves. The next attempt has neither, and goes back to the store's checkpoint or to the start.

**Cause.** `Monitor::reprieve_holders` took every unfit worker's executor for dead. One that only finds its scratch disk full lives on, with all that it holds.

**Fix.** An unfit worker that may have the only copies is kept for one attempt, which begins by copying them. It gets that chance once, so it cannot hold the job up for good.
At first it got it [even if a reserve needed its seat](unfit-worker-keeps-a-reserves-seat.md).
[Donors](worker-stuck-in-a-write-takes-the-only-copies.md) have since replaced this fix.

**Test.** `a_worker_whose_scratch_disk_fills_as_another_dies_goes_at_once_and_costs_no_checkpoint`

**Cost.** One more attempt when the checkpoint is at risk. It is in vain if the executor did end, which the leader cannot tell, and lasts twelve failure timeouts if the scratch disk hangs.
