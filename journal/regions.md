# Regions for ids without locality

**The problem.** Settling saves supersteps only while a path stays on one worker. On `road24` with scrambled ids
nearly every edge leaves its worker: `sssp` took 4,114 supersteps and 10.6 s with settling, against 64 and 0.4 s with
the ids in order.

All figures are single runs on 16 workers of one thread, on a machine that was busy with other work. Counts repeat;
times vary by up to half. Supersteps are with the first version of the settling limit.

## Renumbering, not placement

Cuts, plans, the saved graph and checkpoints all rest on partitions being ranges of ids. A table from vertex to
partition would have touched all of them, and would not have given locality within a worker. So loading gives the
vertices new ids, and a partition keeps their names. After that stage nothing else knows of regions.

## How many regions, and in how many levels

Cells are grown by hops from hashed seeds, contracted, and grown again. `road24`, scrambled, has 47.3M edges, so messages
beyond that are work done twice.

| Regions | Levels | Supersteps | Messages | Finding them, s |
|---|---|---|---|---|
| none | | 4,114 | 185M | |
| 16,384 | 2 of 32 | 7,266 | 80.9M | 1.9 |
| 4,096 | 1 of 4,096, in up to 200 rounds | 129 | 60.2M | 2.3 |
| 4,096 | 2 of 64 | 167 | 65.7M | 1.6 |
| 4,096 | of up to 16 each | 4,279 | 69.1M | 1.9 |
| 4,096 | of up to 4 each | 14,240 | 75.0M | 2.2 |
| 1,024 | of up to 64 each | 142 | 58.8M | 1.6 |
| **1,024** | **2 of 128** | **126** | **54.4M** | 1.5 to 2.2 |

I had guessed that many small regions would be best, since they spread the front more evenly. They did not shorten
computing at all (0.40 to 0.44 s for 1,024 to 4,096), and each level makes borders more ragged, so that paths cross them
more often. The thousands of supersteps are not crossings: at that much rework the limit's first tuning kept shrinking
its stride. One level gives the smoothest borders, but its rounds grow with a region's radius, which is thousands on a
chain. So levels are as few as 24 rounds of growth allow. A scrambled chain of 10M is renumbered in 1.1 s and then takes
928 supersteps, about one for each region.

Regions follow each other in the order of a hash. With computing as fast as on ordered ids (0.44 s against 0.39 s), a
cleverer deal had nothing to gain, and none was tried.

Within a cell, members were first ordered by id. A cut through a region then scattered it: a chain of 12,000 had 211
edges cut by 11 cuts and about 50 regions. They are now ordered from the seed outwards.

## When to try

Finding regions costs three times a plain load of `road24`, so it must not be tried in vain. `kron24` and `web24` are
ruled out by their edges per vertex, and `road24` by its sample, at no cost. A sparse random graph looks like a scrambled
road in both, and a first round of growth would already have paid for a shuffle. So up to four passes over the spools
follow 256 vertices outwards. On 50M random edges among 16.8M ids they took 0.08 s of a 3.2 s job; on a scrambled
`road24`, 0.15 s.

The first version gave up on a grid with one depot that had 1.6% of the edges. Vertices with over 64 neighbours are now
passed over, there and when cells grow.

## Memory

What a level takes depends on the graph's shape, and a bound from the survey would be several times too large. So each
piece of work asks for its memory, against what the process holds just then. On roads the stage needs less than computing
does: `road24`, scrambled, was still renumbered with `--memory 210MiB`, too little for the strict engine's index. With
64-bit ids and 16.7M vertices on each of 4 workers, about the share of 900M on 54, the job peaked at 2.1 GiB a worker, and
regions took 26 s of its 44 s.

## Recovery

The new ids are a function of the edges and the number of partitions, so a lost partition is built by going through the
stage again. Only the decision depends on memory. It is kept in the survey, and a hash of the whole renumbering is in
the survey, each partition and each checkpoint. Partitions of another are dropped and built again, a plan refuses a
mixture, and so does a restore.

At first a job that lacked the memory to renumber again went on without regions, and so lost its checkpoints. The check
of the promises caught that: a job resumes from its last checkpoint. With one at stake, the shortage is now reported like
any other, and the job moves, pauses, or fails with what it needs.
