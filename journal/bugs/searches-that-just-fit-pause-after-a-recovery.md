# Searches that only just fit can lack memory after a recovery

**Harm:** a job waits until it gets larger workers. **Status:** open. **Found by:** a tester of the last fixes.

**How it showed.** `bfs --each-source --max-distance 99 --checkpoint-every 60` from 40 seeds, on 200,000 vertices and 800,000 random edges, finished on two workers with a peak of 176 MiB of their 200 MiB.
When one was killed and restarted near superstep 490 of 621, the job resumed, but paused at superstep 546 and asked for 340 MiB. Restarting the worker that it named did not help. With 260 MiB it finished despite three such kills.

**Cause.** It is not established. Restored lists have no spare capacity, so those of all vertices may move in the same search and leave holes in the heap.

**Test.** There is none yet, since the margin depends on the build.
