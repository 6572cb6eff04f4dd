# An interpreted vertex that was too large paused its job after a loss

**Harm:** time. **Status:** fixed. **Found by:** a tester who killed a worker first.

**How it showed.** An interpreted program needs all of one vertex's messages in memory. If they did not fit, the job failed with advice, but after a loss it paused for ever.

**Cause.** After a loss, a call may lack only the room that adopted partitions have taken. A refusal came at the first megabyte that did not fit, so it could not tell the two apart.

**Fix.** A refused call counts its unread messages too. The job fails if that whole need is more than the memory of any worker that it has ever had, so a small heir of a large worker still only pauses it.
A compiled call cannot know what its collections will come to, and still pauses its job after a loss.

**Test.** `test_a_hub_that_fits_no_worker_fails_its_job_after_a_loss_too`.

The same tester once read a peak of 70 MiB or more for a compiled program under `--memory 70MiB`. Three similar runs stayed below that, and it was not traced.
