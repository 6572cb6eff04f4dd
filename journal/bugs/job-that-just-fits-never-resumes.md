# A job that only just fitted its scratch space never resumed after a loss

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the engine.

**How it showed.** With `--scratch-limit 73MiB`, a job ran until one worker was killed and started again. It then paused for good.

**Cause.** The first load was admitted with no margin. A recovery may estimate its pages a little higher, and has to plan beside all checkpoints.

**Fix.** Until it resumes from a checkpoint, a job needs room for an eighth more pages, and for all the checkpoints that it may keep. The eighth alone
was not enough: with 83 MiB the job still paused.

**Test.** `a_job_that_only_just_fits_its_scratch_space_resumes_after_a_loss`.

**Cost.** That job's least scratch space grows by about a third. The least memory, PageRank's included, is the same if scratch has that room.
