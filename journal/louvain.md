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

Both tables were taken with [the fault below](#large-communities-joined-by-mistake), which is why two rounds looked too few.

## Unlucky seeds: a wrong guess

`verify` first allowed a shortfall of 5%, and refused a run without faults on `generate web --scale 16 --seed 995423106`: 0.589 against 0.641.
Three runs of igraph's serial Louvain gave 0.590, 0.638 and 0.641 there. So we blamed the first level's luck, and widened the check to 20%.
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

With that factor (`8d799c00`), real runs were still 4 to 12% short of NetworKit on a power-law graph, and `web24` came to 0.615.

## Large communities joined by mistake

A simulation that printed the true modularity after every sweep showed that it *fell* in the last levels, once from 0.134 to 0.124. Two large vertices both gained a little by one small neighbour,
and moved to it in the same round. The sweep had promised next to nothing, so the level ended and contracted them for good. These are six simulated seeds, without the factor unless a row has one.

| Rule | Power law, scale 17 | The same, made simple | The crawl above |
|---|---|---|---|
| None | 0.124 to 0.136 | 0.139 to 0.145 | 0.635 to 0.640 |
| One more pass before contracting, in which a vertex leaves if it is better off alone | 0.134 to 0.137 | 0.142 to 0.145 | 0.636 to 0.641 |
| **A vertex that is alone joins no smaller community** | 0.134 to 0.136 | 0.143 to 0.148 | 0.640 to 0.641 |
| The same, with 1.3 times the resolution in the first sweep | 0.132 to 0.135 | 0.142 to 0.147 | 0.640 to 0.641 |
| The same, and for three sweeps nobody joins a community that has 1% of all volume | 0.121 to 0.122 | 0.127 to 0.131 | 0.640 to 0.641 |
| The same, with one round a sweep | 0.039 | 0.056 to 0.066 | 0.619 to 0.622 |
| The same, with two | 0.134 to 0.136 | 0.142 to 0.148 | 0.639 to 0.640 |
| **The same, with four, three and then two,** for four seeds | 0.136 to 0.137 | 0.145 to 0.147 | |
| NetworKit on the same graph, three runs | 0.135 to 0.137 | 0.149 | 0.638 |

The rule costs nothing, so the factor went. A large vertex's move now also calls for another sweep, in case two have joined a still larger one; that was not measured apart.
Allowing moves that lose a little gained 1.5% on the first graph and nothing on the second, for twice the rounds, and was not built.

**Only large vertices are held back.** With the rule for all, three of the six tests against NetworkX failed. A simulation that gives the program's own answers showed that this was no bad luck.
It ran those six cases, which are the karate club and Les Misérables under three settings, for 100 seeds each.

| The rule holds for | Runs within 2% of NetworkX's first, of 600 | Note |
|---|--:|---|
| Nobody, with the factor | 544 | |
| All vertices | 471 | 64 rounds a sweep did no better |
| All from the second level on | 554 | It cost the simple power-law graph 1% |
| The same, and in the first level against communities under an eighth of the vertex | 542 | One seed of eight gave the crawl 0.590 |
| **Contracted vertices, and those with over 64 edges** | 554 | 48 seeds gave the crawl 0.632 to 0.641 |
| NetworkX itself, with other seeds | 566 | |

**The check** allows 5% again. Its serial run now takes the vertices in random order, as igraph and NetworkX do. On `generate web --scale 16 --seed 162`, whose pages mostly link to nearby ids,
the order of the ids reaches 0.312, and NetworKit, which keeps that order, 0.307 to 0.311. igraph reaches 0.291 to 0.292, and Lockstep 0.289 to 0.290. So a strict check against the order of the ids would refuse right answers.
All of 96 runs on 48 crawls and power-law graphs passed. From scale 10 to 16 the worst shortfall was 4.0%. At scale 8 it was 11%, which the allowance for small graphs covers.
A later check ran 566 graphs of 12 to 4,096 vertices and nine kinds, from trees to dense random graphs, and `verify` refused none. The worst shortfalls were 24% on a power-law graph of scale 6, 17% at scale 7, and 7.7% on a dense random graph of 400 vertices.
Such graphs have next to no communities, so a small difference in modularity is a large share of it.

## Where it stands

These are real runs, now at `dec5efaa`. Modularity counts every edge of the input.

| Graph | Before, with the factor | Now | NetworKit | Within 2%? |
|---|---|---|---|---|
| `web22`, seed 11 | 0.693 | 0.698 | 0.682 to 0.687, given no repeated edges | Yes |
| `web24` | 0.615 | 0.648 | Not run. A serial run in the order of the ids reaches 0.649 | Of that, yes |
| The crawl that `verify` refused, 12 seeds | | 0.634 to 0.640 | 0.638 | Yes |
| Power law, scale 20, three seeds | 0.121 to 0.131 | 0.135 to 0.137 | 0.136 | Yes |
| The same, made simple | | 0.143 to 0.145 | 0.142 to 0.145 | Yes |
| Power law, scale 17, made simple, six seeds | | 0.144 to 0.147 | 0.149 | **Only two seeds:** 1.3 to 2.9% short |
| Power law, scale 21, seed 11 | 0.127 | 0.136 | 0.136 to 0.138, given no repeated edges | At the edge: 0 to 2.1% short |
| The crawl with seed 162 | | 0.289 to 0.290 | 0.307 to 0.311 | **No,** 6% short |

At scale 21, `bench/peers` failed one trial of three for that 2.1%. Scored without the repeated edges, which only Lockstep was given, that answer is 3 to 5% short.
On the karate club and Les Misérables, tests hold it within 2% of NetworkX.

**Memory and a loss.** At `8d799c00`, `web24` ran on 4 workers of 2 threads and a spare, with `--memory 4096MiB --scratch-limit 1400MiB`. One worker was killed with its disk after the second change.
The job resumed in the first changed graph after 3.7 s, and the largest peak was 3,229 MiB. The answer of the same run without the factor met `verify`'s conditions, with a shortfall of 5.4%.
An earlier version was refused at 2,560 MiB with three threads.

**Time.** The aim of half NetworKit's time is **missed**. These are seconds from files to results by `bench/peers --program louvain --seed 11`, in three alternating runs on 16 cores of a quiet machine.

| | `eb68ab41` | `9ad86ef6` | NetworKit | Ratio of medians |
|---|---|---|---|--:|
| `web22` | 12.1, 11.7, 12.7 | 9.9, 10.8, 10.7 | 12.1, 11.9, 12.3 | 0.89 |
| Power law, scale 21 | 10.1, 10.3, 9.6 | 9.4, 10.8, 10.9 | 10.1, 12.7; the trial that failed gave no time | 0.94 |

The crawl gains by fewer rounds, and perhaps by keeping the shared views in huge pages from one superstep to the next. The latter showed no gain in a profile at scale 20.
On the power-law graph and 16 workers, a fifth of the samples wait for a neighbour's view to come from memory, and a tenth add up the views. A quarter are in the kernel, mostly for TCP and page faults:
each round sends every worker nearly all views, which is 5 GiB at scale 20. NetworKit's threads read one shared array of labels.

## Volumes that only break ties

On roads two of a round's three supersteps brought the volumes up to date, though in the first three levels those took under 5e-5 off the modularity. They are now left out while that term is under 1e-4.
A vertex of up to 12 edges also searches a list in place of the hash table. The two were not timed apart. `roads` takes 164 supersteps where it took 304, and 0.56 of the time of `923f5424` on a quiet machine.
A power-law graph and a crawl gain next to nothing, at 0.99 and 0.92.

On `roads` the modularity is 0.99082, against 0.99087 before. On `cnr4` it is 0.92781 against 0.92775, and `social` has the same communities.

What is left on roads is flat: the moves have 7% of the samples, the calls 10%, copies 6%, and the kernel a third. The levels of under 35,000 vertices take two thirds of the supersteps but a seventh of the time,
so finishing them on one worker was not built. Nor was revisiting only what has moved: a vertex learns of a neighbour's move only by reading its view, which is most of what a visit costs.

## Moves that undo each other

On a dense graph with two sides the job [ended with one community](bugs/louvain-merges-all-groups-of-a-two-sided-graph.md). A person gains by a community in proportion to its excess of items,
so all who move in one round choose the same one. The items then answer in kind, and the swings grow. These are the least and the greatest modularity of four seeds, in the harness.

| Rule | 300 by 300 scores | The same, 30% full, no weights | 108 by 54 scores | Supersteps on the first |
|---|---|---|---|--:|
| NetworkX | 0.045 | 0.072 | 0.050 | |
| None | 0 to 0.002 | 0.001 to 0.015 | 0 to 0.006 | 123 |
| After a crowded round, each mover draws its place in the queue and goes back if those before it have spoilt its gain | 0 | 0.001 to 0.015 | 0.001 to 0.009 | 140 |
| The same, against its second best choice, and after nearly every round | 0.007 to 0.013 | 0.069 to 0.071 | 0.026 to 0.055 | 205 |
| Twice the rounds after each round whose changes of volume outweigh its gains | 0.044 to 0.045 | 0.001 to 0.015 | 0.006 to 0.055 | 290 |
| Eight times the rounds, always | 0.045 | 0.072 to 0.077 | 0.053 to 0.057 | 570 |
| **A level begins again with eight times the rounds, once it has spoilt twice what it has reached** | 0.045 | 0.072 to 0.076 | 0.054 to 0.057 | 530 |

I first believed that the net change of each community's volume would show the herding. It does not where one side leaves as the other joins. What shows it is the modularity itself.
Each vertex computes its own term of that at its turn anyway, so a sweep measures it for free. On 18 graphs, the gains that were promised and not reached stayed below the modularity where a level came to rest,
and passed ten times the modularity within three to seven sweeps where it swung. Nothing has been contracted by then, so beginning again undoes all of it.

On 31 graphs of 34 to 8,000 vertices, with two or three sides, regular, nearly uniform or skewed, every graph whose ids do not reveal its structure now meets the promise for all four seeds, but for one seed on a sparse two-sided graph without groups, which is unchanged at 0.0961 for 0.0966.
Where no level begins again, the communities and the supersteps are the same as before. A complete two-sided graph has no communities, and takes about 1,200 supersteps for 123 to find that out.

## Next steps

1. Code each batch of views by a dictionary. After the first sweeps most are repeats, so both the bytes and the cache misses would fall.
2. Plan without mirrors for a program that never sends to all neighbours.
3. A last sweep on the input's vertices might close the remaining gaps in modularity, but needs a way back to an earlier graph.
