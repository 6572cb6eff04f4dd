# Louvain

**Problem.** A vertex needs each neighbour's community and its volume, and no combiner can merge those. An addressed message costs about 200 ns
([in-edges](in-edges.md)), so one pass over both directions of `web24` would take 107 s of processor time, and sort 15 GB.

## Views

| Option | Verdict |
|---|---|
| A message along each edge, as in `cdlp` | Not built, for the reason above |
| A mirror for each worker's distinct targets, as in-edges have | Not built. It sends less, but all mirrors must be in memory, and without locality that is most of the graph |
| **A mirror for each partition's distinct targets, in pages** | Only one partition's are in memory on each thread. Changing the graph and mapping results back need the same exchange |

A view is a function of the value at the start of a superstep, so checkpoints need nothing new.

## The schedule

Vertices that move at the same time spoil each other's gains, so a sweep has several rounds. Each round sends all views again.
These are modularities from a serial simulation, for three or four seeds, on simple undirected graphs of scale 20. The first level's rounds are in brackets.

| Rounds a sweep, most sweeps, least gain | Power law | Web | cnr-2000 | Road |
|---|---|---|---|---|
| 2, 8, 1e-3 | 0.103 to 0.119 (16) | 0.665 to 0.669 | 0.912 to 0.913 | 0.988 |
| 4, 8, 1e-3 | 0.141 to 0.144 (32) | 0.668 to 0.677 | 0.913 | 0.988 |
| The same, with 32 rounds a sweep and a least gain of 1e-6 in later levels | 0.141 to 0.144 (32) | | | |
| 3, 12, 1e-3 | 0.128 to 0.144 (27 to 30) | | | |
| 8, 12, 1e-3 | 0.143 to 0.144 (56 to 64) | | | |
| 4, 16, 3e-4 | 0.142 to 0.144 (40 to 48) | | | |
| NetworKit's PLM, 7 runs on the first graph and one on the others | 0.143 to 0.146 | 0.676 | 0.913 | 0.988 |

Two rounds are too few on the power-law graph, and eight gain nothing. We chose 4, 12 and 3e-4, since no run of the last row took more than 12 sweeps.
Keeping each vertex's round for a whole level gave the same modularity in up to 70% more rounds, since the same pairs keep swapping.
