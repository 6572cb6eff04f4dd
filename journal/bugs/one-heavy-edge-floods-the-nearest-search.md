# One very heavy edge makes `sssp --nearest` search from every source through the whole graph

**Harm:** a job that all but hangs. **Status:** open. **Found by:** a tester of the fixes to the built-in programs.

**How it showed.** A grid of 90,000 vertices had weights from 1 to 9, 3,914 seeds, and one edge of weight 1e18 to a dead end.
The job was cancelled after 45 s, past superstep 500. It takes 0.3 s if that edge weighs 5, and took as little at `eff07101`.

**Cause.** Since [an earlier fix](nearest-is-not-the-smallest-source.md), a vertex passes on the paths from smaller sources that rounding could still make tie.
`Search::limit` bounds those by the greatest distance anywhere in the graph. One huge distance thus lifts the bound for every vertex, even for those that do not lead there.

**Test.** `test_a_heavy_edge_to_a_dead_end_adds_little_to_a_search_for_nearest_sources` is expected to fail.
