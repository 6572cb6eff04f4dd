# A job that paused just after its first checkpoint let a leaver go with the only copies

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator, in seed 1880004863 of `--peers`.

**How it showed.** One member had notice. Eight of the twelve were killed just as the first checkpoint became complete on the peers, and the job paused. The leader let the leaver go at once, and the job later began again from its input.

**Cause.** No report had named that checkpoint, so the leader judged that there was nothing to hand on. It allowed for an unreported first checkpoint only in an attempt that had yet to resume.

**Fix.** It now allows for one in a halted attempt that has computed, too. If the leavers may have the only copies of some partition, they become donors or salvage, as they do for a checkpoint that has been reported.

**Test.** `a_leaver_hands_on_a_first_checkpoint_that_was_not_yet_protected_although_the_job_must_pause`.

**Cost.** A job that pauses before its first checkpoint may spend one attempt on donors that have nothing to give.
