# A worker that is stuck in a call to storage as its holder dies is evicted with the only copies of its states

**Harm:** starting over. **Status:** open.

**How it showed.** Found during the fixes, in one of 84,000 runs of the simulator: `lockstep-sim --trace 940049445`. One worker alone is cut off from
storage, and waits for the answer to the write of its part. Two other members die, so it has the only copies of some states. It is evicted,
kept for one more attempt, and evicted again. The job has no checkpoint in the store, and starts over although that worker is alive. This has not been shown with real processes.

**Cause.** The thread that writes the parts is also the one that exchanges inventories and sends copies at the start of an attempt, and nothing
interrupts a call to storage. So the worker takes no part in either attempt. `Monitor::reprieve_holders` gives it one chance, whether or not it
could use it, and each attempt ends after three failure timeouts of silence from the store. A reserve is recalled only after a further loss.

**Fix.** None has been tried. More chances would help only with a request that has a time limit, and not with a dead mount. What is left to try is
to make the essential calls to storage on a thread of their own, which the computing thread stops waiting for when its attempt is over. The simulator's driver must then do the same.

**Test.** `a_worker_that_is_stuck_in_a_write_as_its_holder_dies_still_hands_its_copies_on` aims that fault at a hundred runs, and is expected to fail.

**Cost.** None.
