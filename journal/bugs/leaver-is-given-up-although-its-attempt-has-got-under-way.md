# Workers whose notice came while loading took the only copies of a checkpoint that was made just afterwards

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator, two workers had notice while an attempt was loading. It made a checkpoint on the peers before the next attempt was logged, and that one began without them, from superstep 0.

**Cause.** An attempt that has nothing to hand over does not wait for its leavers. That was settled for good at the first look, although the members went on until the next attempt had been decided on.

**Fix.** It holds only for as long as the attempt is not under way. After that the leavers hand over as any others do.

**Test.** `a_worker_whose_notice_came_while_loading_hands_over_if_the_attempt_has_got_under_way_since`, and the simulator's second suite.

**Cost.** None.
