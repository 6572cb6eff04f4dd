# Searches that only just fit can lack memory after a recovery

**Harm:** a job waits until it gets larger workers. **Status:** fixed. **Found by:** a tester of the last fixes.

**How it showed.** `bfs --each-source --max-distance 99 --checkpoint-every 60` from 40 seeds, on 200,000 vertices and 800,000 random edges, finished on two workers with a peak of 176 MiB of their 200 MiB.
When one was killed and restarted near superstep 490 of 621, the job resumed, but paused at superstep 546 and asked for 340 MiB. Restarting the worker that it named did not help. With 260 MiB it finished despite three such kills.

**Cause.** Each vertex kept its distances in a vector, which moved as it grew. Restored vectors had no spare capacity, so all of them moved in the same search and left holes in the heap.

**Fix.** The distances lie in a chain of blocks of 64 bytes, which never move. That job now finishes with 190 MiB, with or without a kill. With 180 MiB it pauses at superstep 596 either way, where it used to pause at 483.

**Test.** `searches_that_only_just_fit_finish_after_a_recovery` and `a_restored_chain_is_encoded_as_a_vector_and_takes_the_same_memory`.

**Cost.** Saving a value copies its distances once more. Checkpoints keep their format.
