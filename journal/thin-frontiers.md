# Thin frontiers run on within a worker

**Problem.** `scc` on roads took a superstep for each hop, and in each backward one it scanned rows that the frontier never touched. `kcore` woke every vertex for each `k`.
A job of 10,000 edges started a worker for each core. The figures are as rough as those of [gathering](gathering.md). `roads` is `generate road --scale 21 --one-way 20`.

| Against `923f5424` | Supersteps | Processor, s |
|---|--:|--:|
| `scc`, `roads` | 98 / 6,208 | 52 / 105 |
| `kcore`, `cnr4` | 251 / 1,313 | 20 / 30 |
| `kcore`, `social` | 1,076 / 1,076 | 43 / 50 |
| `pagerank` on 10,000 edges, with the default workers | 20 / 20 | 0.49 to 0.55 / 12.7 to 15.7 |

The rows of `scc` and `kcore` were measured before they sent to dead neighbours too, as told below.

## Passes

A superstep that takes messages early repeats within the member, on the frames that it has sent itself. That reuses every way of sending, in-edges included. A queue like
that of settling would cost less for each hop, but needs a second copy of the edges in both directions. The passes end when less than a quarter of the messages stay within the member,
so a graph without locality has none, and gains nothing.

What is left of `scc` is cache misses: a search of each class of rows for each backward message has a tenth of the time. An index from mirrors to rows would spare it.

**A fault test found a wrong guess.** Both programs skipped their messages when no neighbour was left. That made the count of messages depend on the order, and so on a lost worker.
They now always send, and `scc` keeps its later rounds of colouring strict, in which a vertex may send several times.

## Buckets without locality, not kept

Commit `819fb187` lets each shard read only its lowest priorities, and `301ff9da` reverts it.

| `sssp` on `social`, with weights from 1 to 255 | Supersteps | Messages | Sent, MB | Processor, s |
|---|--:|--:|--:|--:|
| `923f5424` | 28 | 80M | 296 | 10.5 |
| Without buckets | 28 | 80M | 238 | 12.6 |
| A 48th of the edges in each superstep | 52 | 19M | 115 | 14.1 |
| A quarter | 28 | 45M | 202 | 11.8 |

An addressed message costs as much as dozens of edges of a dense pass, so a quarter of the messages take no less time. It may pay on a slow network, which was not measured.
It also lacks a test, and would have to keep its supersteps out of the log for replay.

## Small jobs

`run` starts a worker for each 2 MiB of local input, unless the user sizes the workers. Those share all cores, so a costly program on a small graph loses nothing. A step of a superstep
that took under 300 µs the last time starts on one thread. That was not timed by itself.

## Not built

- **`louvain`** is unchanged, and took 37 s against 36 on `roads`. Its profile is flat: its calls have a quarter of the time, and copying views under a tenth.
- **The NetworkX backend** still copies the graph in each call. NetworkX does not clear its cache when an edge's attributes are assigned, so a cached copy could give a wrong answer.
