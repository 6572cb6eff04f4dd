# A quiet superstep costs what it does

**Problem.** With one active vertex, a strict superstep took 33 µs beside a million idle vertices and 1.9 ms
beside 64 million. If that vertex was a hub, 16 workers passed over all edges from all hubs, for 14 ms. And
the first quiet superstep indexed every edge by sender, which a job with three of them never won back.

All figures are from one shared virtual machine (Xeon), with workers of one thread and no checkpoints, on
which the same binary varied by a fifth or more. "Before" is the engine at `dfcff28`.

## What grew with the graph

| | Now |
|---|---|
| Scans of the sets of awake vertices, mail and senders | A set lists its words that are not 0 |
| A fresh set of addressees for each shard that got a message | A list, until it is as large as the set would be |
| A shard with no inflows copied its empty set of reached vertices | It does not |
| Arrays over all hubs, made anew in each superstep | Kept, and cleared where they were written |
| A pass over a shard's edges from hubs and over its vertices, whenever any hub sent | Only if 1/16 as many carry a message; else the senders' edges are walked |
| A pass over all of a worker's slots, whenever one shard was busy, however small | Only if the busy shards have 1/32 as many messages |
| Sums over all blocks | Taken once |

What is left is a constant for each shard and each link. Trays were already reused, and small frames already
shared a system call.

## Finding a few senders' edges

Rows are by target, so a sender's edges are anywhere in its block.

**Set aside on paper: pass with a mask until that has cost as much as the index.** The two ways fold in
different orders. What has been spent would then decide the last bits of an answer, and would have to be in
every checkpoint.

**Chosen: search until that has cost as much as the index.** A search scans a block's 16-bit senders against
a table, and reads no message and no row. It is the very code that builds the index, with most senders left out,
so it gives the same edges in the same order. Nothing is saved, a rollback may forget what was spent, and a worker
with no room for an index comes to the same bits, which it did not before. Each block decides alone.

| ns for each edge of a block | `web24` | `kron24` | `road24` |
|---|---|---|---|
| A search that finds under 0.1% | 0.6 | 1.3 | 1.1 |
| The index | 18 | 20 | 11 |

So the index is priced at 16 searches.

## What was measured

Microseconds a superstep, from the difference between two runs of `sssp` in which a token walks a short and
a long stretch of a chain. One worker, whose graph is the chain:

| Vertices | 1M | 4M | 16M | 64M |
|---|---|---|---|---|
| Before | 33 | 118 | 493 | 1,940 |
| After | 8.6 | 8.3 | 7.3 | 7.7 |

Sixteen workers, with the chain beside a power-law graph, where some 200 µs are the barrier's:

| Scale of the idle graph | 18 | 21 | 24 |
|---|---|---|---|
| The token alone, before | 228 | 267 | 202 |
| The token alone, after | 180 | 259 | 257 |
| A hub sends 1,000 messages too, before | 425 | 1,586 | 14,071 |
| A hub sends 1,000 messages too, after | 311 | 220 | 238 |

Whole jobs on 16 workers, in seconds of computing:

| | Before | After |
|---|---|---|
| Strict `sssp`, `kron24`, 8 supersteps | 0.81, 0.92 | 0.47 to 0.59 |
| The same, indexing at once instead of searching | | 0.99 |
| Strict `sssp`, `web24`, 17 supersteps | 1.29, 1.47 | 0.82, 0.99 |
| The same, indexing at once | | 1.28 |
| Peak MiB of a worker in those two jobs | 345, 457 | 289, 271 |
| Strict `sssp`, `road24`, 4,130 supersteps | 5.0 to 6.3 | 5.3 to 6.5 |
| PageRank, `web24`, 50 iterations, mean of six in turn | 3.12 | 3.12 |
| The same, `kron24` | 3.88 | 3.84 |

## Wrong guesses

**That `road24` would gain.** It did not. At a million vertices a worker the scans were some 30 µs of a
superstep's 1,400. The rest is 39,000 messages at about 200 ns each, the barrier, and waiting for the busiest worker.
A front crosses the order of ids, so that few of its vertices share a cache line.

**That those cache misses were easy to cure.** Guessing an id's place by interpolation before galloping took
that search from 8.4% of all samples to 8.2%. Reading 32 senders' edges ahead took the walk from 13% to 11%.
Neither was kept. Roads need fewer supersteps and fewer messages.

## What still grows with the graph

Superstep 0 and each snapshot touch every vertex. Without room for the index, each quiet superstep searches
every block that has a sender: `road24` then took 25 s.
