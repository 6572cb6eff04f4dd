# A slow log sent away a worker that had notice, although the entry on its way needed it

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. The coordinator's writes took 3 s, and both members of a job got SIGTERM while spares were there. The two exited
2 s after the leader had decided to seat them as donors, and the job went from superstep 200 to 0. One notice and one loss did the same.

**Cause.** The leader halts an attempt that is over if the next is slow to be logged, or if the log has failed and is tried again. A halted worker that had notice exited, and was
not seated as a donor.

**Fix.** [A halt no longer sends a worker away](a-halt-sends-a-needed-leaver-away.md), and a halted leaver can be a donor.

**Test.** `leavers_hand_on_while_the_next_attempt_is_slow_to_be_logged`.

**Cost.** While the log is slow, a worker that has notice may stay for 18 s.
