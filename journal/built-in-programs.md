# `bfs`, `cdlp`, `lcc`, and the kinds of PageRank

Figures are of single runs, with 4 workers of 4 threads on 16 cores that other work shared, and scratch in memory.
Trust the bytes and counts more than the seconds.

## `lcc` within `--memory`

**Problem.** The textbook program sends each vertex's neighbours to all of them: 320 GB for one hub with 200,000. And the
engine [does not reckon](memory.md) heap data inside values, so a program that keeps its neighbours there breaks the limit unseen.

**Options.** Keeping lists in values was ruled out for that reason, and not built. Instead vertices are ordered by
degree, which bounds a list at `√(2E)`, and a vertex sends to itself whatever it must remember. Messages spill, and are
read as a sorted stream, so even a hub removes its duplicates in constant memory.

The lists can then go all at once, or 16 for each vertex in a superstep. On `kron18`, with no checkpoints and memory to spare:

| Lists in a superstep | Supersteps | Network, MiB | Peak of a worker, MiB | Compute, s |
|---|---|---|---|---|
| All | 5 | 1,578 | 739 | 9.5 |
| 16 | 30 | 1,622 | 452 | 12.1 |

16 was chosen though it was slower here. It bounds scratch files and checkpoints by a constant for each edge, where
all at once they grow as `E√E`. No other number was tried.

## `cdlp` found a hole in the memory limit

It counts equal labels as the sorted stream passes, so it needs no table. But on 33 million edges under `--memory 256MiB`, a
worker's peak was 197 MiB after one update, 231 after three and 277 after twenty. `checksum --no-combiner` went over too. With
`MALLOC_ARENA_MAX=1` three updates took 202: each thread's arena kept the most messages that it had ever held.

Freed memory now goes back to the system after any superstep that spilled. Twenty updates then peaked at 215 MiB, and took
66.5 s beside 65.7 s, run side by side. The tests of spilling have one thread a worker, and so had not shown it; nor does any test now.

## PageRank

The variants are types of their own, so that the plain one is untouched. 20 updates on `web24`:

| Options | Compute, s | Peak of a worker, MiB |
|---|---|---|
| None | 2.9 | 526 |
| `--personalise 0` | 3.2 | 525 |
| `--weighted` | 6.4 | 1,967 |

That gap is why `--personalise` is not just an option of the weighted type, which would have saved compiling the engine once
more. The weighted one must add up each vertex's out-edges, and the trait shows those only with `Edges::Own`, which costs an
index by sender and leaves hubs whole.

## `bfs`

It settles, as `sssp` does. On `road24` that took 69 supersteps and 1.0 s, and `--strict` 8,192 and 11.5 s.
