# Ctrl-C just as the submission started left the job running

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The call raised `KeyboardInterrupt`, and the job ran on under a name that its user was never told.

**Cause.** The command was started before the block that cancels, and an interruption inside `Popen` lost the process.

**Fix.** The command starts within that block, and Ctrl-C is held back until the process is recorded.

**Test.** `test_ctrl_c_as_a_submission_starts_cancels_its_own_job_and_no_other`.

**Cost.** None.
