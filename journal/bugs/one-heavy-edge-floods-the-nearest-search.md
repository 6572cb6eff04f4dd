# One very heavy edge makes `sssp --nearest` search from every source through the whole graph

**Harm:** a job that all but hangs. **Status:** fixed. **Found by:** a tester of the fixes to the built-in programs.

**How it showed.** A grid of 90,000 vertices had weights from 1 to 9, 3,914 seeds, and one edge of weight 1e18 to a dead end.
The job was cancelled after 45 s, past superstep 500. It takes 0.3 s if that edge weighs 5, and took as little at `eff07101`.

**Cause.** Since [an earlier fix](nearest-is-not-the-smallest-source.md), a vertex passes on the paths from smaller sources that rounding could still make tie.
`Search::limit` bounded those by the greatest distance anywhere in the graph. One huge distance thus lifted the bound for every vertex, even for those that do not lead there.

**Fix.** No tighter bound would do, since beyond an edge of weight 1e300 all sources really do tie. So a vertex keeps only its four shortest such paths, and passes on
the least distance of the others without a source. A vertex at which that distance ties is in doubt. Further rounds then bisect the sources, at the cost of one plain search each.
If doubts remain after 31 rounds, some rounds keep more paths.

| Edges to dead ends of that grid | Messages | Seconds, on a busy machine |
|---|---|---|
| One of weight 5 | 0.7 million | 0.7 |
| One of 1e18, 1e19 or 1e300 | 5.8 million | 3.2 to 3.5 |
| 900 of 1e300 | 5.8 million | 4.2 |
| 900 of 1e18, which have many different answers | 19 million | 19.5 |

**Test.** `a_heavy_edge_to_a_dead_end_adds_little_to_a_search_for_nearest_sources`, `one_heavy_edge_does_not_make_each_source_search_the_whole_graph` and
`beyond_heavy_edges_the_smallest_source_is_found_even_if_its_path_was_dropped`.

**Cost.** With `--nearest`, a vertex's value takes 64 bytes in place of 40, and a message 40 in place of 32.
