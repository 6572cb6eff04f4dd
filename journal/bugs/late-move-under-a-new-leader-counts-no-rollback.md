# A new leader did not count the supersteps that a late move had undone

**Harm:** a wrong status. **Status:** fixed. **Found by:** reading the code.

**How it showed.** Found during the fixes. A move was logged so late that the members had computed on, and its leader died. The members went back from superstep 70 to 50, but `attempt` and `supersteps_redone` stayed as they were.

**Cause.** Only the old leader had heard how far the members had come. The log had the superstep at which they had stopped.

**Fix.** Each worker reports the superstep that it had reached in the attempt before.

**Test.** `a_new_leader_counts_the_supersteps_that_a_late_move_has_undone` (machines).

**Cost.** A worker's report has one more field.
