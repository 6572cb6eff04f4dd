# The tests of incremental checkpoints passed although the job started over

**Harm:** test. **Status:** fixed. **Found by:** a check of the tests with planted bugs.

**How it showed.** Found during the fixes. With a bug planted that damages every block that a holder makes from its base, the tests that lose a worker after incremental checkpoints still passed.

**Cause.** They looked only at the superstep from which the second attempt resumed. That attempt found the damage, and a third went back to the store's checkpoint or to the start.

**Fix.** No attempt may resume from before the checkpoint on the peers. Two tests of whole copies had the same gap, and demand that too.

**Test.** `a_loss_after_many_incremental_checkpoints_resumes_from_the_last` and the four other tests beside it. All five fail with the planted bug, and pass without it.

**Cost.** None.

**The tests today.** `a_loss_after_many_incremental_checkpoints_resumes_from_the_last` has become `a_loss_after_many_checkpoints_resumes_from_the_last`.
