# A few tied paths at every vertex take `--nearest` past its memory limit

**Harm:** a worker exceeds `--memory`, which can get its container killed. **Status:** open. **Found by:** a tester of the last fixes.

**How it showed.** Four sources led through a hub to two million vertices, and one edge elsewhere weighed 1e19. `sssp --nearest` finished with a peak of 427 MiB on a worker with a limit of 380 MiB.

**Cause.** `growth` in `crates/programs/src/search/single.rs` returns 0 until some vertex has had more paths than the four that it keeps. Until then nobody answers `reserve_memory`, although every vertex may keep three rivals on the heap.

**Test.** `test_four_tied_paths_at_every_vertex_keep_within_the_memory_limit` is expected to fail.
