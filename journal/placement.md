# Where vertices and edges live

**Problem.** On the target's machines the network, at about 100 MB/s each, bounds a superstep. The
placement decides how many values cross it, and whether a hub makes one worker the slowest.

**Evidence from the design study** (values that cross the network for each edge, counted):

| | Sender combines | Edge at its lower-degree end | 2D grid |
|---|---|---|---|
| `web24`, id ranges, 16 workers | 0.057 | 0.058 | 0.13 |
| `web24`, id ranges, 1,024 workers | 0.13 | 0.13 | 0.30 |
| `kron24`, 16 workers | 0.14 | 0.083 | 0.10 |

Hashing the ids of `web24` instead of taking ranges raises 0.13 to 0.64.

**Choice.** Ranges of ids, every edge with its source, and the sender combines. On a crawl, the main
job, that ties with the best. It needs one exchange a superstep where the other two need two (values
out to mirrors, partial sums back), it needs no degrees before the shuffle, and a vertex's own edges are
at hand for shortest paths. A page with millions of in-links costs nothing special: it gets one value
from each worker. Only a vertex with very many *out*-edges needs treatment, and a sample finds those:
its edges go to their targets' partitions, and its one message travels with the barrier.

The price is paid on graphs without locality. The engine moves 0.057 values an edge on `web24` and 0.141
on `kron24` (2.27 and 5.65 GiB in 20 iterations), as counted above, where the best placement would move
0.083. The other two placements have not been built.

**Cuts come from a sample of the parsed edges**, not of the files, because a gzip file cannot be sampled
without reading it. Edges are sampled by position and vertices by a hash of the id: a range of dangling
pages has few edges but still costs time and memory. A vertex counts as four edges.

**Many partitions a worker**, 16 or more, each of about a million edges at most. They are equal by
construction, so the coordinator deals bare numbers and never sees an id. A lost worker's partitions
spread over the survivors without anything being laid out again; see `recovery.md`.
