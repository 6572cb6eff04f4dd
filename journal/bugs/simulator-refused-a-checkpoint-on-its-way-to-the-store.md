# The simulator refused a rollback to a checkpoint that was still on its way to the store

**Harm:** test. **Status:** fixed. **Found by:** the simulator, with seed 1880007703 and `--peers`.

**How it showed.** Two of three members were killed, and the third resumed from superstep 12. The simulator said that an earlier attempt had abandoned that checkpoint.

**Cause.** The check was wrong. The members had kept that checkpoint as their fallback, and then because they carried its upload on. All later states had been computed from it, so it gives the right answer, and the only other choice was superstep 0. The check allowed a fallback only until it had a complete successor.

**Fix.** The check also allows a checkpoint if the last attempt that ran descends from it, and has been sending it, and no newer one, to the store. The system is unchanged.

**Test.** `a_job_that_goes_back_to_a_checkpoint_on_its_way_to_the_store_gives_the_right_answer`.

**Cost.** None.
