# The simulator blamed a leader for letting go of leavers that had handed on a newer checkpoint

**Harm:** test. **Status:** fixed. **Found by:** the simulator, in seed 510 of `--peers`.

**How it showed.** Both members got notice while they were copying the checkpoint of superstep 2, and handed all of that on to a spare. The spare had no memory to compute, so the job paused and let the leavers go.
Then the spare was killed, and the job started over. The simulator called that needless, because the leavers could have stayed.

**Cause.** A pause excuses letting a leaver go once it has nothing to hand on. The check looked only for the last checkpoint that had been complete on the peers, which was that of superstep 1.
Donors hand on the newest that they have between them, so the spare had none of the older one, and all 32 partitions of the newer.

**Fix.** The excuse also holds if the members that stay have a sound state of every partition in a newer checkpoint, from which they have agreed to resume.
The job is then held to that checkpoint: it may go back behind the older one only if every executor that has had some partition of the newer is gone too.

**Test.** `only_a_whole_and_sound_checkpoint_that_is_newer_and_agreed_on_takes_the_place_of_a_complete_one` (simulator). The seed failed before and passes now.

**Cost.** None.

**The tests today.** `only_a_whole_and_sound_checkpoint_that_is_newer_and_agreed_on_takes_the_place_of_a_complete_one` was removed in `efe4f0e`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
