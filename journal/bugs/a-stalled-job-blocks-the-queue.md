# A job that waited for room on scratch kept its workers from the queue

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A scratch disk is full of others' data, so each attempt of a job that spills ends at once. The job rightly waits, but jobs
behind it that need no scratch never start.

**Cause.** A paused job gave its workers up only to an older paused job.

**Fix.** Once three attempts have ended for the members' own troubles without progress, and there is no untried team, the job lets its workers go if a job is queued. It
has first call on them again when they are free. It keeps them while they alone have its newest checkpoint, since letting go would then redo supersteps. The first fix judged that by the
superstep that the log expected, which is only the one that was certain. A job whose attempts ended before they had resumed could thus give a newer checkpoint away.

**Test.** `a_job_that_waits_for_room_on_scratch_lets_the_queue_pass_and_then_has_its_turn_again`, and for the exception
`a_job_that_has_stalled_lets_the_queue_pass_and_keeps_its_newest_checkpoint` and
`a_job_that_has_stalled_lets_the_queue_pass_and_keeps_its_newest_checkpoint`.

**Cost.** After giving way, the job waits for the younger job's end, and reads its graph and checkpoint from the store.
