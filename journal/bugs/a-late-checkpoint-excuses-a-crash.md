# A checkpoint from before a crash made the job forget that crash

**Harm:** lost time. **Status:** fixed. **Found by:** a test that failed once in CI.

**How it showed.** A program crashed in the same superstep on both machines of a cluster. Its job should have failed then, but paused for a minute and failed only in a third attempt.

**Cause.** The leader forgets failures when a job advances, and it took any news of a further superstep or a newer checkpoint for that. Here the upload of a checkpoint from before the crash ended just after the verdict.
A superstep that was reported late did the same. So did a checkpoint that the second attempt saved on its way back to the crash. The counts of breakdowns, losses and broken links were lost in the same way.

**Fix.** Work counts as an advance only if it is that of a later attempt than the first one that has failed. A crash is forgotten only for a further superstep, as [an exception](a-newer-checkpoint-earns-a-third-try.md) already was.
Refusals by the storage are still forgotten for any checkpoint that reaches the store, since that shows the store to work.

**Test.** `a_crash_is_forgotten_only_once_the_job_has_passed_its_superstep` and the two tests after it in `culprits.rs`.

**Cost.** None.
