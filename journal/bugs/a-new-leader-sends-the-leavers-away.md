# A standby that took over during a late move sent its leavers away with the only copies

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Two of three members got SIGTERM while the leader's writes took 4 s. The members computed on, a standby took over, and both
leavers exited within 6 ms. The job went from superstep 837 to 0.

**Cause.** The new leader did not know yet that these reserves had notice, so its first order halted them, and they exited. Nor could it tell that the move had been late.
A leaver also exited if it was without a leader for a moment, as it is between a leader's death and the takeover.

**Fix.** [A halt no longer sends a worker away](a-halt-sends-a-needed-leaver-away.md), and [the members say](a-late-move-is-misjudged.md) whether they need the leavers.
A leaver that loses its leader looks for another coordinator for 2 s, and stays while a standby answers.

**Test.** `the_leavers_of_a_move_hand_on_under_the_standby_that_takes_over` and `a_leaver_that_finds_no_other_coordinator_goes_soon`.

**Cost.** A worker that has notice and a job exits up to 2 s after it has lost the last coordinator, rather than at once.
