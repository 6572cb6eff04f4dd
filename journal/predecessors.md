# Predecessors, and checking paths without an answer

Figures are single runs on a shared Xeon, on generated roads of 16.6 million vertices, unless said otherwise.

## Which predecessor

The engine may deliver `sssp`'s messages in any order, and the output must not show which it chose. Following
predecessors must also end at a source, where a cycle adds nothing: its weights are 0, or small enough to be rounded away.

| A path is compared by | Outcome |
|---|---|
| Distance, predecessor | On a cycle of no weight, two vertices name each other. Built: the tests fail, first on a source that names a neighbour. |
| Distance, all edges, predecessor | No cycles, but not unique. A shorter path with more edges can be rounded up to a longer one's distance, and then what a neighbour keeps depends on which came first. Built: one test fails. |
| **Distance, edges since it last grew, predecessor** | An edge always raises the first two, and never reverses their order. So there is one least answer. |

A wrong guess: that roads with weights over 18 decades would expose the second. On 4,096 vertices, with strict supersteps,
every test passed with it. The test that catches it is a graph made by hand, with a rival for the rounded vertex.

It is a second program, so that plain `sssp` keeps its 8 bytes. On 16 workers both take the same 69 supersteps and 1.08
messages an edge. Predecessors take 213 bytes a vertex in place of 147, and checkpoints three times the size.

## No predecessor

Every 64-bit number is an id, so none is free to mean *none*. A null would need optional columns in the trait and all
three writers, and pandas turns an integer column with nulls into floats, which cannot hold large ids. So a source, or a
vertex that is not reached, names itself. A self-loop is never chosen otherwise, since it adds a level edge or some distance.

Giving outputs several columns cost PageRank nothing: staging 16.6 million ranks took 16 to 22 ms as Parquet and 62 to 79 as
text, against 19 to 23 and 66 to 87 before (three runs each, by turns).

## The conditions

Dijkstra's algorithm would need about 53 GB for 893 million vertices and 2.5 billion edges. Conditions need only the distances.

"A tight edge from a nearer vertex" is sound, but refuses right answers where weights are 0. "A tight edge" alone accepts a
cycle of no weight at any distance below its true one. So vertices of the first kind are marked in one pass, and the rest must
be reached from them along level edges. Those can be half of all edges, so they are searched in batches of 16 million, and
the pass is repeated while it marks anything. Predecessors take the same route: only the edges that they name count.

| On 8 cores | Seconds | MiB |
|---|--:|--:|
| Usual weights; with predecessors | 2.0; 2.0 | 280; 493 |
| Half of the weights 0; with predecessors | 7.4; 6.8 | 550; 484 |
| 18 decades; with predecessors | 3.5; 4.5 | 313; 490 |
| 893 million vertices, from S3, on a machine of its own | 69 | not measured |
| The same with scrambled ids | 189 | 9,312 |

With scrambled ids, finding the vertices alone takes 96 s at that size, against 13, and keeps two cores busy, not seven.
The threads merge their ids under one lock. That was left as it is.

## DIMACS

The `p` line declares N vertices, and a user who indexes an array by them expects N rows, so those without arcs are listed too.

It also declares the arcs, which is the only way to notice a plain file that is cut short, and no split sees them all.
Adding up the splits' counts would need a path through the loader and through `verify`, and could not say which of several
files is short. Instead the first split counts all lines that start with `a`. That takes 4.8 ns an arc on one thread, beside
29 for parsing and 58 for gzip. From a bucket it means that one worker fetches the whole file.

The format goes by the file's name, because `c d` is a valid header and a valid comment. It now also goes by the `p` line; see
[recognising-input](recognising-input.md).
