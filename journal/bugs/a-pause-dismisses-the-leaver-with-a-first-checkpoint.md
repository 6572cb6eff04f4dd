# A pause sent a leaver in reserve away with part of a first checkpoint that no member had reported

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 20,000 runs of `--peers` (seed 1822305299 at `f67d40d`). One worker got notice and two were killed just as the job's first checkpoint became complete. The job paused,
let the leaver go, and later began at superstep 0.

**Cause.** The leader had heard of no checkpoint on the peers, and so took it that the store lacked nothing.

**Fix.** Until an attempt has resumed, leavers are needed if the attempt before had got further than the store's checkpoint, whether or not a checkpoint was reported.

**Test.** `a_leaver_hands_on_a_first_checkpoint_that_was_not_yet_protected` (machines).

**Cost.** Such a job may have an attempt with donors that have nothing to give.
