# Of two machines that could not reach each other, the larger was evicted

**Harm:** broken promise. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes (`--trace 1822303485` at `4866973`). A machine with one member and a machine with two could not reach each other, and both reached a third. The leader evicted the larger, with its spare,
so the job went on with two members where three could have stayed. The answer was right.

**Cause.** A complaint that no other machine bears out is turned on the one that made it. The larger machine made more complaints, and so got more of the blame.

**Fix.** If two machines complain of each other and no third bears either out, the one with fewer members on the broken links is the suspect. Comparing all of their members
[evicted a whole machine for one worker's fault](one-worker-gets-a-smaller-machine-evicted.md).

**Test.** `of_two_machines_that_miss_only_each_other_the_one_with_fewer_members_goes` (machines).

**Cost.** None. If the larger machine is at fault after all, its next broken link shows that, and the smaller is let off.
