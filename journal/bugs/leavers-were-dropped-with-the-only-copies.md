# Workers that had notice were dropped with the only copies when an attempt ended without a loss

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator two workers had notice while two others were paused for a moment. The next attempt began without the leavers, and the job started over.

**Cause.** Leavers stayed for the next attempt only if another member was lost or had broken down. Those that had been paused were back by then, and a broken link is no loss either.

**Fix.** They stay whatever has ended the attempt, unless that was the end of the wait for them.

**Test.** `a_checkpoint_outlasts_two_notices_and_a_broken_link`.

**Cost.** Such workers leave later, within the same 20 s.
