# A paused job gave its only checkpoint up to an older job that had none to lose

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in three of 27,000 runs of the simulator with four jobs that compete for workers (`--crowd`, seeds 1509003447, 1509023004 and 1509012466). In the first two, two jobs each lose one
of their two workers. The younger has its only checkpoint on the survivor, gives that up, and starts over, although the older saves nothing and has to start over anyway. In the third, the younger only
waits to try an evicted worker again, whose fault has passed, and the older has no workers at all.

**Cause.** Age alone decided which of two paused jobs gave its workers up.

**Fix.** If only the younger has a checkpoint that the store lacks, it keeps its workers for another 24 failure timeouts. If it could resume with the workers of others, paused jobs that lose no superstep by it give theirs up meanwhile.
If both have such a checkpoint, or that time has passed, the younger still yielded and went back to the store's.
It now [saves its checkpoint first](a-younger-job-yields-its-only-checkpoint.md).

At first a third paused job still yielded, for the sake of the second, and the oldest took its workers. A job that refuses to yield now presses no younger one to give up a checkpoint.

**Test.** `jobs_that_yield_to_the_oldest_keep_their_checkpoints`, `a_younger_job_yields_to_an_older_one_that_has_nothing_to_lose_and_keeps_its_checkpoint`, `a_younger_job_that_cannot_resume_yields_to_an_older_one_and_keeps_its_checkpoint`

**Cost.** An older job that is paused can wait 24 failure timeouts longer, or until the younger has ended or workers have joined, and then loads its graph again.
