# Every program, on separate workers and at two sizes

## The problem

The programs had been timed only on workers that share memory, at one size, and beside another job. A gain could have depended on any of those.

All figures are medians of three turns of `cc5c7096` and `923f5424`, by `bench/programs --pin`, on 16 one-thread workers and an idle machine of 32 cores. The last answer to each question was verified.
[The manual's table](../docs/performance.md#each-program) has the run with `--separate`. Those workers talk over the loopback, so no figure here includes a real network.

## Four times the size

These ran with `--scale 22` and shared memory. The crawl has one size only. The host withheld some processor time, which may explain the worst turn of `kcore`.

| Case | Seconds | At worst | `923f5424` | Ratio | Memory, MiB | `923f5424` |
|---|--:|--:|--:|--:|--:|--:|
| `pagerank --no-combiner`, social | 3.11 | 3.15 | 7.13 | 0.44 | 2,178 | 3,216 |
| Python by id, social | 3.21 | 3.23 | 4.33 | 0.74 | 5,636 | 5,269 |
| `sssp`, social | 1.70 | 1.81 | 1.85 | 0.92 | 3,506 | 3,430 |
| `kcore`, social | 8.36 | 13.91 | 9.06 | 0.92 | 3,720 | 4,592 |
| `triangles`, social | 8.58 | 10.35 | 11.54 | 0.74 | 4,839 | 8,859 |
| `cdlp`, social | 3.93 | 4.06 | 15.58 | 0.25 | 2,776 | 5,177 |
| `scc`, roads | 4.18 | 4.93 | 18.76 | 0.22 | 2,084 | 1,970 |
| `louvain`, roads | 5.51 | 6.07 | 9.89 | 0.56 | 2,499 | 2,495 |

Each ratio is within about 0.1 of that in the manual. So the gains and the misses depend neither on this step in size nor on shared memory.

## Shared memory

This is the earlier run at the manual's size, while another job used the machine's other 16 cores. It predates [the quicker lookups](triangles.md) of `triangles` and `lcc`.

| Program | Social graph | Crawl | Roads | Memory, GiB |
|---|--:|--:|--:|---|
| `pagerank`, 20 iterations | 0.32 (0.94) | 0.15 (0.94) | 0.17 (1.00) | 1.2, 0.9, 0.9 |
| With `--no-combiner`, 10 | 1.10 (0.47) | 0.53 (0.37) | 0.29 (0.41) | 1.2, 1.0, 0.9 |
| The same in Python | 1.10 (0.45) | 0.54 (0.34) | 0.32 (0.45) | 1.2, 0.9, 0.9 |
| In Python, sending by id, 5 | 0.94 (0.80) | 0.40 (1.03) | 0.25 (0.89) | 1.9, 1.3, 1.1 |
| `sssp` | 0.52 (0.96) | 0.05 (1.00) | 0.14 (1.00) | 1.5, 1.0, 0.9 |
| `bfs` | 0.17 (1.00) | 0.04 (0.67) | 0.09 (1.00) | 1.2, 0.8, 0.8 |
| `wcc` | 0.10 (1.00) | 0.11 (1.10) | 0.06 (1.00) | 0.8, 0.8, 0.8 |
| `scc` | 0.64 (0.96) | 0.89 (0.79) | 1.99 (0.25) | 1.9, 1.2, 1.2 |
| `kcore` | 2.99 (0.90) | 0.87 (0.39) | 0.26 (0.90) | 1.4, 1.2, 1.1 |
| `triangles` | 2.24 (0.89) | 0.36 (0.23) | 0.20 (0.62) | 2.1, 1.3, 1.1 |
| `lcc` | 2.30 (0.90) | 0.36 (0.22) | 0.21 (0.68) | 2.1, 1.3, 1.1 |
| `cdlp` | 1.05 (0.32) | 0.57 (0.22) | 0.33 (0.30) | 1.3, 1.1, 0.9 |
| `louvain` | 5.33 (0.99) | 2.25 (0.92) | 1.95 (0.56) | 2.1, 1.5, 1.3 |
| `harmonic` | 1.36 (1.08) | 1.44 (1.01) |  | 3.6, 1.4 |

## A tiny job

`lockstep run pagerank` on 10,000 edges, with the default workers, took nine turns. All answers were verified. The whole command took 0.25 s (0.18 to 0.30) against 0.55 s (0.47 to 0.63).
That is 0.45, and meets the aim of 0.5. Its processor time fell from 8.9 s to 0.9. The rough run on a busy host had promised 0.27, because processor time counts for more there.

## Why the aims are missed

The causes come from the profiles on the linked pages. These runs were not profiled.

| Case | Ratio, and aim | Cause |
|---|---|---|
| PageRank without a combiner | 0.36 to 0.44, and 0.2 | A message now crosses once, but [gathering](gathering.md) costs a cache miss for each edge, and a sort into the documented order |
| Sending by id | 0.74 to 1.00, and 0.4 | [The profile is flat](addressed-messages.md#no-sort-where-the-order-cannot-show), and sums of floats must still be sorted |
| `sssp` on the social graph | 0.91, and 0.5 | [Buckets did not pay](thin-frontiers.md#buckets-without-locality-not-kept), and were taken out. An addressed message costs as much as dozens of edges of a dense pass |
| `kcore` on the social graph | 0.82 to 0.92, and 0.5 | Without locality a worker cannot peel on alone, so [all of a thousand supersteps remain](thin-frontiers.md#hops-within-a-shard) |
| `triangles` and `lcc`, but for the crawl | 0.48 to 0.74, and 0.4 | Both versions first list the edges in both directions. Without locality, each worker also [fetches most lists](triangles.md) |
| `louvain` on roads | 0.54 to 0.56, and 0.5 | [The profile is flat](louvain.md#volumes-that-only-break-ties). It still revisits every vertex, and its small levels still run on all workers |

## What has become worse

On separate workers, `harmonic` on the crawl takes 1.62 s against 1.29, and 2,925 MiB against 1,433. `pagerank` takes up to 0.02 s more, and 175 to 300 MiB more.
We put both down to [the log for replay](cheaper-replay.md), which holds each vertex's message in fresh memory, and `harmonic`'s are large. Workers of one machine keep no log, and there `harmonic` has a ratio of 1.01 and takes 1.4 GiB.
With `--checkpoint-every 0`, which drops the log and the checkpoints, it takes 0.95 s and 1,260 MiB.

We left this as it is. The log lives in spare memory and is the first to give way, and the loopback is its worst case, since no superstep waits for a network. A rule that weighs the log's cost against a superstep's would need separate machines to check it.

## A loss while memory is short

`engine/src/tests/cramped.rs` stops three members at a chosen superstep, and resumes on two. It does so for each changed path, with no room, with little, and with room that changes at the loss.
Real processes would have made the outcome depend on the size of a development build's code, which counts towards `--memory`. Those are covered by `programs::advice`, which kills a worker of each built-in program within the advised memory.

## The release beside 0.2.1

These are seconds of computing on 16 separate workers, with the ratio to version 0.2.1 in brackets, as medians of three turns. [The manual](../docs/performance.md#each-program) has the method.

| Program | Social graph | Crawl | Roads | Memory, GiB | Aim for the ratio |
|---|--:|--:|--:|---|---|
| `pagerank`, 20 iterations | 0.44 (1.00) | 0.15 (1.15) | 0.17 (1.13) | 1.3, 1.0, 1.1 |  |
| With `--no-combiner`, 10 | 0.94 (0.44) | 0.45 (0.36) | 0.29 (0.44) | 1.2, 1.0, 0.9 | 0.2, missed |
| The same in Python | 0.97 (0.44) | 0.47 (0.36) | 0.30 (0.42) | 1.2, 1.0, 0.9 | 0.2, missed |
| In Python, sending by id, 5 | 0.73 (0.79) | 0.36 (1.00) | 0.26 (0.93) | 1.9, 1.3, 1.1 | 0.4, missed |
| `sssp` | 0.51 (0.91) | 0.04 (1.33) | 0.13 (1.00) | 1.6, 1.0, 1.0 | 0.5 on the social graph, missed |
| `bfs` | 0.16 (1.07) | 0.04 (1.33) | 0.14 (1.08) | 1.3, 0.9, 0.9 |  |
| `wcc` | 0.07 (1.17) | 0.09 (0.90) | 0.06 (1.00) | 0.8, 0.8, 0.8 |  |
| `scc` | 0.62 (1.02) | 0.80 (0.91) | 1.63 (0.24) | 1.9, 1.2, 1.2 | 0.3 on roads, met |
| `kcore` | 2.13 (0.82) | 0.80 (0.43) | 0.24 (0.92) | 1.4, 1.2, 1.1 | 0.5 on the social graph, missed |
| `triangles` | 1.68 (0.73) | 0.30 (0.20) | 0.14 (0.52) | 2.0, 1.3, 1.1 | 0.4, met on the crawl |
| `lcc` | 1.77 (0.73) | 0.30 (0.20) | 0.14 (0.48) | 2.0, 1.3, 1.1 | 0.4, met on the crawl |
| `cdlp` | 1.01 (0.31) | 0.52 (0.24) | 0.29 (0.31) | 1.4, 1.1, 1.0 | 0.3, about met |
| `louvain` | 4.74 (0.96) | 2.05 (0.94) | 1.57 (0.54) | 2.1, 1.5, 1.3 | 0.5 on roads, missed |
| `harmonic` | 1.65 (0.91) | 1.62 (1.26) |  | 4.0, 2.9 |  |
