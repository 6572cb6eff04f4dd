# Members that were dropped while they loaded can compute on without a leader, and are then let go with the only copies

**Harm:** starting over. **Status:** open. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 42,000 runs of the simulator (`--trace 1820086454`). The leader and two of three members are given notice while the job loads. The leader logs an attempt
without those two, and leaves before it has told anybody. The members finish loading and compute eleven supersteps. The next leader's attempt begins at superstep 0. The answer is right, and no more is lost than the members
compute in one failure timeout, after which they wait for a leader.

**Cause.** The two are [reserves](a-worker-evicted-while-loading-is-no-reserve.md), but a reserve is called in only after a further loss. The remaining member lacks part of the checkpoint, and agrees on superstep 0.

**Fix.** None has been tried. The members of a late move ask for its leavers as donors if they lack states, and those of any attempt that has reserves could do the same.

**Test.** `workers_that_compute_after_their_leader_has_dropped_them_hand_their_copies_on` is expected to fail.

**Cost.** None.
