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

## Hops within a shard

With passes alone, `scc` on `roads` still took about half the old processor time. A pass visited 16 shards for some 20 vertices each, and a backward message searched each class of rows.
A message that stays in its shard now goes straight to the inbox, for up to 24 hops in a pass. Backward ones use an index of the in-edges of the vertices that have no others.
On a quiet machine `scc` then computes for 0.25 of the time of `923f5424`, and `kcore` on `cnr4` for 0.39. The limit of 24 hops was reasoned and not tuned: a search that
emptied a whole shard before it left would keep one worker busy at a time.

`kcore` on `social` stays at 0.90. Peeling takes 1,076 supersteps there, of 2.8 ms each on 16 workers, in which a worker sends a frame of some hundred messages to each other one.
Only fewer supersteps would help. Iterating h-indices needs every neighbour's estimate at each vertex, which views give only with whole hubs. Peeling bands of cores side by side
would double the messages. Neither was built.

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

A second try applied that commit to the [cheaper messages](addressed-messages.md#no-sort-where-the-order-cannot-show), from another source. It was not kept either.

| Share of the edges in a superstep | Dense from | Supersteps | Messages | Sent, MB | Processor, s |
|---|--:|--:|--:|--:|--:|
| All | 1/32 | 31 | 109M | 340 | 11.3 |
| A 48th | 1/32 | 54 | 19M | 120 | 11.6 |
| A 24th | 1/6 | 37 | 23M | 136 | 10.2 |
| A quarter | 1/10 | 31 | 64M | 276 | 9.8 |

Over 4 s of each is loading. With a 48th, finding the senders' edges has 8% of the samples and holding messages back 7%, which is what the dense passes had saved.

## Small jobs

`run` starts a worker for each 2 MiB of local input, unless the user sizes the workers. Those share all cores, so a costly program on a small graph loses nothing. A step of a superstep
that took under 300 µs the last time starts on one thread. That was not timed by itself.
