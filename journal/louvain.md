# Louvain

**Problem.** A vertex needs each neighbour's community and its volume, and no combiner can merge those. An addressed message costs about 200 ns
([in-edges](in-edges.md)), so one pass over both directions of `web24` would take 107 s of processor time, and sort 15 GB.

## Views

| Option | Verdict |
|---|---|
| A message along each edge, as in `cdlp` | Not built, for the reason above |
| **A mirror for each worker's distinct targets, where memory allows** | It sends less, but all mirrors must be in memory, and without locality that is most of the graph |
| **A mirror for each partition's distinct targets, in pages, otherwise** | Only one partition's are in memory on each thread. Changing the graph and mapping results back need the same exchange |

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

Two rounds are too few on the power-law graph, and eight gain nothing. The first version had 4, 12 and 3e-4.
Keeping each vertex's round for a whole level gave the same modularity in up to 70% more rounds, since the same pairs keep swapping.

A level now ends once a sweep promises under 0.3% of the modularity. With that rule:

| Rounds | Power law | Web |
|---|---|---|
| 4 in every sweep | 0.139 to 0.144 (36 to 44) | 0.671 to 0.678 (24 to 28) |
| **4 in the first two sweeps, then 3** | 0.141 to 0.145 (29 to 35) | 0.672 to 0.677 (20 to 29) |
| 4 in the first two, then 2 | 0.126 to 0.146 (26 to 28) | 0.672 to 0.679 (18 to 20) |
| 4, with the first sweep in order of rising or of falling degree | 0.133 to 0.138 | 0.675 to 0.680 |

## Unlucky seeds

`verify` first allowed a shortfall of 5%, and refused a run without faults on `generate web --scale 16 --seed 995423106`: 0.589 against 0.641.
That graph has two outcomes, and three runs of igraph's serial Louvain gave 0.590, 0.638 and 0.641. So the check would refuse igraph too, and it now allows 20%.
These changes were simulated in search of a cure. Each cell has the worst and the median modularity, of 24 or 48 seeds on that graph and of 8 or 16 on the other.

| Change to the first level | That graph | Power law, scale 17 (igraph: 0.135 to 0.137) |
|---|---|---|
| None | 0.588, 0.640 | 0.118, 0.135 |
| Hubs stay put for one sweep | 0.587, 0.640 | 0.125, 0.134 |
| 1.15 times the resolution in the first sweep | 0.588, 0.640 | 0.123, 0.131 |
| **1.3 times** | 0.625, 0.640 | 0.118, 0.132 |
| Twice the resolution, falling by a fifth in each sweep | 0.638, 0.640 | 0.119, 0.125 |

Whatever cures the first graph costs the typical run on the second 2% or more, so at first none was built. That was a wrong guess: on large crawls the poor outcome is the usual one.
`web24` came to 0.614, where the serial run of `verify` reaches 0.649. On `web22`, one run of NetworKit gave 0.683, and three simulated seeds gave 0.659 to 0.662 with no change, 0.695 to 0.697 with 1.3 times the resolution, and the same with twice.

## Where it stands

These are real runs. Modularity counts every edge of the input, although NetworKit is given the graph without repeated edges. On that simple graph, Lockstep is level on `web20` and 8 to 15% short on the power-law graph.

| Modularity | Without the first sweep's factor | With it, as at `8d799c00` | NetworKit | Within 2%? |
|---|---|---|---|---|
| cnr-2000, made simple, one run | 0.913 | 0.913 | 0.913 | Yes |
| `web20`, seed 7, three runs | 0.664 (one run) | 0.690 to 0.691 | 0.681 to 0.686 | Yes |
| `web22`, one run | 0.666 | 0.694 | 0.683 | Yes |
| Power law, scale 20, seed 7, three runs | 0.132 to 0.136 | 0.121 to 0.131 | 0.137 to 0.138 | **No,** 4 to 12% short |
| `web24`, one run | 0.614 | 0.615 | Not run. The serial run of `verify` reaches 0.649 | **Not shown,** and 5% short of that |

So the factor costs the power-law graph more than the simulation said, and does not cure `web24`. It stays because it gains 0.03 on two graphs that have communities, and loses 0.01 on one that has none.
On the karate club and Les Misérables, tests hold it within 2% of NetworkX.

**Memory and a loss.** `web24` ran on 4 workers of 2 threads and a spare, with `--memory 4096MiB --scratch-limit 1400MiB`. One worker was killed with its disk after the second change.
The job resumed in the first changed graph after 3.7 s, and the largest peak was 3,229 MiB. The answer of the same run without the factor met `verify`'s conditions, with a shortfall of 5.4%.
An earlier version was refused at 2,560 MiB with three threads.

**Time.** The target of half NetworKit's time on 16 cores is **not met as far as it was measured**, and there is no complete comparison from a quiet machine.
These are processor seconds from files to results, on four threads of an overloaded machine, in three alternating runs. The binary lacked the factor, and the saving of a cache miss for each edge.

| | Lockstep | NetworKit |
|---|--:|--:|
| `web20` | 27 to 32 | 11 to 13 |
| Power law, scale 20 | 45 to 53 | 20 to 27 |

The first version took 7.2 to 7.6 s for `road22` on 16 quiet cores. The gains of shared mirrors, of fetching edges in batches and of that cache miss were not measured apart.

## Next steps

1. Run `bench/peers --program louvain` on a quiet machine, at scales 22 and 24.
2. Send only the views that have changed. Each round sends all of them, although a third or a quarter of the vertices read any. Volumes would then need a way of their own.
3. Plan without slots for a program that never sends to all neighbours, and refresh volumes once a sweep while all communities are small.
4. Try a factor of 2 on `web24`, one that grows with a community's volume, and a last sweep on the input's vertices, which needs a way back to an earlier graph.
