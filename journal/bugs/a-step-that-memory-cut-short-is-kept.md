# A step of a renumbering that memory has cut short is kept as finished

**Found by** a reviewer of [the kept steps](../a-loss-while-renumbering.md), by reading. No release has the bug.

**Cause.** A member that is refused memory for a frame drops it, and the others learn of that only in the next step. Meanwhile the member kept its sampled links or its sections as finished.
A later attempt would have sent nothing to those homes. Missing links give other ids, so a checkpoint would no longer have fitted the graph.

**Fix.** A member that has run short keeps nothing.

**Test.** `a_step_whose_last_frame_found_no_room_is_not_kept` refuses the last request for memory in each of the six largest steps, and compares the next attempt's ids with those of an undisturbed one.
**That test also passes without the fix,** even if the other members' frames are delayed. So the bug was never reproduced, and no test shows it yet.
