# After a worker with many threads had left, the job paused for good on workers that had held all of it

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A worker with 32 threads joined three with one each, and was killed. The job paused with "the workers left have
memory for 48 of 64 partitions".

**Cause.** The fixed bytes of a footprint include 8 MiB for each of the reporter's threads, and the largest was charged to every
worker.

**Fix.** The coordinator keeps the footprint on one thread, and charges each worker for its own further threads.

**Test.** `the_threads_of_a_large_worker_do_not_count_against_small_ones`

**Cost.** None.
