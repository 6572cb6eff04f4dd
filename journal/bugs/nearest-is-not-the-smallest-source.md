# `sssp --nearest` did not name the smallest source that gives the distance

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the engine.

**How it showed.** Source 1 reached source 2 by an edge of no weight, yet all beyond 2 were given to 2. And where 1 reached a vertex by 0.1 + 0.2 and
2 by 0.3, both gave the next vertex 1.3, which was given to 2. `verify` accepted both.

**Cause.** The program and the reference let no path pass through a source, and followed only paths that are shortest at every step.

**Fix.** Paths pass through sources. A vertex also passes on longer paths from smaller sources, if rounding could still close the gap, which it can by
at most one unit in the last place for each further edge. The reference searches from each source in turn.

With `--predecessors` the rule stays as it was, because no output could have both properties. In the second case the only predecessor of the last
vertex belongs to source 2, so predecessors cannot lead to 1. The manual now says which counts.

**Test.** `the_nearest_source_is_the_smallest_that_gives_the_distance_by_itself`, on 600 random graphs, and
`the_smallest_source_counts_beyond_another_source_and_where_rounding_makes_the_tie`.

**Cost.** A vertex keeps each such path on the heap. They are rare unless the weights span many decades.
