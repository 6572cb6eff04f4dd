# A paused job yielded its checkpoint if the store refused one survivor, although another could have saved it

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in about one of 5,000 runs of `--rivals`, such as seed 1820029606 at `b6c5fd0`. Two jobs each lost a worker and paused, and the store then
refused one survivor of the younger for a minute. After 24 failure timeouts that job yielded its workers to the older one, and later started over. The answer was right.

**Cause.** In [a salvage](a-younger-job-yields-its-only-checkpoint.md), each survivor saved only what it held itself. The wait is bounded, so that the older job does not wait for ever.

**Fix.** When that wait ends, the members that are stuck are donors in one more attempt, as [a worker with notice](a-halt-sends-a-needed-leaver-away.md) is. The other members, or else spares, then salvage their states.
Each worker causes one such attempt at most, [unless that is interrupted](an-interrupted-hand-over-is-not-tried-again.md), so the job still yields if the store refuses them all.

**Test.** `another_worker_uploads_the_segment_of_one_that_the_store_refuses` and `an_older_job_does_not_wait_for_workers_that_cannot_save` (machines).

**Cost.** The older job waits about four failure timeouts longer, and 24 more each time that the heirs are refused too.
