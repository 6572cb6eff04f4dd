# Many routes, and the kept graph

## The problem

A table of 100 × 100 distances searched the divided graph from one source after another. On 2.7 million road edges, eight workers took
19 s, one thread 15 to 20 s, and eight plain Dijkstra searches side by side 2.3 s. A front on a road is too thin to keep several workers busy,
and two thirds of their work was redone. Each query also read and planned its graph again.

## What was chosen

**The workers copy the graph and divide the sources.** The copy is made from the loaded partitions, so every input and kind of id works, and the answers go
to their targets' partitions, so checkpoints and the output work as for any job.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A superstep | A slice of 100 ms, across which a search is put aside | One search for each thread: every barrier would wait for the longest, and a million short pairs would take a barrier for every few |
| The state | The answers, and which sources are done | The program's values: a checkpoint and the output would visit every vertex for one route |
| The queue | The radix heap of settling, whose batches allow prefetching | A binary heap, which is what the comparison uses |
| Paths in a divided graph | The members trace them between supersteps | A vertex program cannot: it would have to send by id, which rules out regions and settling, or keep all reached vertices awake for a superstep a hop |
| Where the copy is kept | A file in memory, which the worker lends to each executor | Scratch: a checksum would have to read all of it for each route. A lasting executor: its budget and its channel belong to one job |
| What is kept | The copy, with the partitions' vertex lists | The partitions: from a folder they are in the page cache anyway, and the time goes into the plan and the index by sender |

The rejected options were judged by reading the code, and were not built.

## Figures

**A short route** among 4 million junctions, by `bench/routes route --side 2000`: eight one-thread workers on a quiet machine, nine trials in turns, all verified.
The times are the report's totals. The two commands that submit and wait add 0.03 s. `923f5424` has no `--pairs`, so the first row is the same question in the earlier way, on the same build.

| Job | Median | Range | Load | Write |
|---|--:|--:|--:|--:|
| `--source --stop-at --predecessors` | 0.45 s | 0.38 to 0.51 | 0.18 | 0.24 |
| `--pairs --paths`, which makes the copy | 0.60 s | 0.52 to 0.71 | 0.52 | 0.08 |
| The same on the kept graph | 0.114 s | 0.098 to 0.139 | 0.05 | 0.06 |

The search itself takes 3 to 13 ms. The rest is the queue, starting and linking the executors, the last checkpoint and the commit.

**A table** of 16 × 100 on 45 million edges ran once, with eight one-thread workers on a host that had four times as much work as cores. The job took 128 s and 191 s of processor time, with its load.
`lockstep verify`, which reads the graph and runs a binary heap's Dijkstra search on each of eight threads, took 192 s and 461 s. That is 0.67 and 0.41.
It does not stop at the last target, which 100 random targets make a small matter.

**The full table** of 100 × 100 on 49.8 million edges ran by `bench/routes table --side 4200 --trials 1`, on eight cores of idle machines. All three answers were verified.
In case `verify` was a slow rival, we also timed 100 searches of a plain loop in C++, with arrays of edges, `std::priority_queue` and eight threads. Its time leaves out loading.

| Seed | The job, s | Its load | `verify`, s | Ratio | C++, s | Ratio |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 39.4 | 3.9 | 147.5 | 0.27 | 141.5 | 0.28 |
| 2 | 41.7 | 3.3 | 97.2 | 0.43 | 117.2 | 0.36 |
| 3 | 38.4 | 3.6 | 126.8 | 0.30 | 123.4 | 0.31 |

That meets the aim of 1.2. The third seed's C++ ran on another machine than its job. The aim was set from 44 s for plain searches on another host, which we could not repeat here. Against that figure the ratio would be 0.9.

## What is left

- Only `--pairs` and `--each-source` keep a graph or use one. A search with `--source` does not, even with `--stop-at` or `--targets`, so a single route is best asked as one pair. Any other job frees it, even one that would fit beside it, since an executor plans with all of its worker's memory.
- Workers on one machine each make their own copy, where they could map one.
- A recovery makes the copy again on all workers, so that the reload has their memory.
- A job keeps to its way. If its rows outgrow the memory beside a copy, it pauses, and does not fall back to the divided graph.

## Wrong guesses

A restore was taken to run once. It starts again if one segment must come from the store, and the shards that it had read then got their rows twice. One of the first twenty runs with a lost worker failed `verify`, and this is the cause that was found.

Workers whose checkpoints vanish with them were taken to serve one job, so `lockstep cluster` kept no graph.

A partition's senders were taken to ascend. They are in order of degree within each block, which the first test on a graph of five edges could not show.
