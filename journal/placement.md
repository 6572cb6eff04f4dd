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

The price is paid on graphs without locality. The baseline moves 0.057 values an edge on `web24` and
0.141 on `kron24` (2.27 and 5.65 GiB in 20 iterations), as counted above.

**Cuts come from a sample of the parsed edges**, not of the files, because a gzip file cannot be sampled
without reading it. Edges are sampled by position and vertices by a hash of the id: a range of dangling
pages has few edges but still costs time and memory. A vertex counts as four edges.

**Many partitions a worker**, 16 or more, each of about a million edges at most. They are equal by
construction, so the coordinator deals bare numbers and never sees an id. A lost worker's partitions
spread over the survivors without anything being laid out again; see `recovery.md`.

## Lesser hubs (`31714b5`)

`kron24` missed its target on a machine with small caches, with 77 of 135 ms a superstep in short rows.
Most of its edges start at a few hundred thousand vertices. Treating all of those as hubs approaches
"edge at its lower-degree end" and keeps the one exchange. It is done only where the sample shows skew
and no locality, from a second, finer sample of the spools, and is undone if hubs' edges would pile up
at one target. `kron24`, 16 workers, 20 iterations, on an idle EPYC:

| | Load, s | Compute, s | Traffic |
|---|---|---|---|
| Only hubs that unbalance a partition | 2.64 2.40 2.24 | 2.51 2.43 2.39 | 5.65 GiB |
| Lesser hubs too (kept) | 2.84 2.80 2.64 | 2.12 2.05 2.11 | 3.89 GiB |

That is a draw at 20 iterations on loopback, and a gain beyond them or on any real network. A crawl is
not affected. A first version looked every edge's source up in a 6 MB hash table, at 20 ns an edge; a
bitmap for dense ids takes 4. The 2D grid has not been built: it needs a second exchange, and the study
counts 0.10 values an edge for it here, about what this moves.

## Balance

- *A wrong guess: one cost for a vertex would level everything.* Hubs whose neighbours are new ids add
  long ranges with hardly any edges. The busiest of 16 workers had 1.34 times the mean edges, and a higher
  or lower cost only moves the excess between edges and memory. Such ranges are now shuffled in among the
  others (`mix.rs`), and only then, as parting neighbours costs locality.
- *A wrong guess: the samples are small enough to gather.* On 256 workers the one that gathered them had
  3.6 times the mean memory. They are now sorted among the members, and the figure is 1.05.

The busiest worker over the mean, one run each:

| Graph | Workers | Edges | Traffic | Memory |
|---|---|---|---|---|
| `web24`, with hubs of 24M in-links | 16 | 1.00 | 1.01 | 1.01 |
| `generate web --scale 24 --directory-links 10000000` | 16 | 1.00 | 1.01 | 1.02 |
| The same | 256 | 1.01 | 1.21 | 1.05 |
| `web24` plus 30M in-links and 10M out-links, all with new ids | 16 | 1.06 | 1.07 | 1.03 |
| The same | 256 | 1.07 | 1.34 | 1.06 |
| `kron24` | 256 | 1.03 | 1.03 | 1.03 |

Duplicates of one edge cannot be parted: two hubs linked by millions of them gave 4 times the mean.
