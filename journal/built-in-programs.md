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

## Every feature, from the command and from Python

`bench/features --python`, in seconds of single runs. The large graphs have seed 7: a prepared `road24`, 17 million duplicates with random ids, and `web22`. They ran at `9805997b` on 16 workers of
a quiet machine, unverified. The small ones have 4,096 or 1,024 vertices. They ran at `880f9b78` on 2 workers of an overloaded machine, and the built-in programs were verified.

| Case | Small: command | Python | Large: command | Python |
|---|--:|--:|--:|--:|
| `sssp` | 1.60 | 1.51 | 0.96 | 0.98 |
| `--max-distance` | 1.14 | 0.60 | 0.61 | 0.62 |
| `--targets` | 0.87 | 0.60 | 1.16 | 1.15 |
| One path | 0.60 | 0.53 | 1.61 | 1.63 |
| 100 sources | 0.68 | 0.59 | 1.38 | 1.54 |
| `--nearest` | 0.70 | 0.61 | 3.08 | 2.70 |
| 100 isochrones | 1.29 | 1.02 | 0.98 | 0.96 |
| A table of 100 by 100 | 1.17 | 1.09 | 69.8 | Not run |
| `wcc` | 0.75 | 0.66 | 0.99 | 1.02 |
| `--sizes` | 0.87 | 0.70 | 1.25 | 1.18 |
| `--min-weight` | 0.70 | 0.71 | 1.03 | 1.01 |
| `--initial` | 0.86 | 0.63 | 1.47 | 1.39 |
| String ids | 0.88 | 0.73 | 3.87 | 4.54 |
| `pagerank` | 0.91 | 0.65 | 1.12 | 1.08 |
| `--seeds`, half of all vertices | 0.86 | 0.68 | 1.45 | 1.42 |
| String ids | 0.90 | 0.71 | 3.69 | 3.61 |
| String ids and `--seeds` | 0.74 | 0.58 | 4.55 | 4.44 |
| String ids and `--initial` | 0.55 | 0.66 | 3.88 | 3.69 |
| `harmonic` | 0.59 | 0.75 | 4.79 | 4.71 |
| `scc` | 0.85 | 0.62 | 1.91 | 1.78 |
| `kcore` | 0.86 | 0.80 | 5.09 | 5.23 |
| `triangles` | 0.79 | 0.65 | 7.11 | 7.05 |
| `lcc` | 0.70 | 0.58 | 7.06 | 7.22 |
| `cdlp` | 0.80 | 0.80 | 12.0 | 11.7 |
| `hits.py` | 5.19 | 4.22 | 5.10 | 5.09 |
| `random_walks.py` | 4.30 | 4.26 | Not run | Not run |
| `average_features.py` | 3.45 | 4.55 | Not run | Not run |

Python adds nothing that shows. The slowest programs are those that send [addressed messages](addressed-messages.md).
