# A few tied paths at every vertex take `--nearest` past its memory limit

**Harm:** a worker exceeds `--memory`, which can get its container killed. **Status:** fixed. **Found by:** a tester of the last fixes.

**How it showed.** Four sources led through a hub to two million vertices, and one edge elsewhere weighed 1e19. `sssp --nearest` finished with a peak of 427 MiB on a worker with a limit of 380 MiB.

**Cause.** The search declared no growth until some vertex had had more paths than the four that it keeps. Until then nobody answered `reserve_memory`, although every vertex may keep three rivals on the heap.

**Fix.** `reserve_memory` is answered in every superstep of every program. The search declares its growth as soon as the distances are known, and a copy of a list is reserved too.
A thirty-second of the limit is left for the engine's own buffers.

**Test.** `four_tied_paths_at_every_vertex_are_refused_within_the_limit_and_fit_the_advised_one`.

**Cost.** The second phase of `--nearest` reads the process's size in every superstep.

A tester measured a further cost. With two to four ties at every vertex, a job that had fitted in 178 MiB is now refused below 238 to 262 MiB.
