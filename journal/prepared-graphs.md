# Prepared graphs

**Problem.** A query on `road24` with scrambled ids loads for 2.9 s and computes for 0.4. The aim: a job on a prepared
graph reaches its first superstep in a fifth of the load time, and no job on one is ever wrong.

## What is saved

A partition already refers only to ids and hubs, and is saved for recovery as it is. So `prepare` is a job that loads as
usual and stages its partitions as its output, and the commit, the claim and recovery needed no change. The plan is not
saved: it depends on the workers.

A job may need another layout. Two ways to serve it were weighed, and only the second was built:

| | For | Against |
|---|---|---|
| Read the edges back out of the partitions | The folder is a third of the size | With edges both ways, their direction is lost. Once renumbered, a target's name is in another partition. Every new layout needs its inverse. |
| Keep a plain copy of the edges too | It is one more kind of input, so the loader and `verify` know nothing of it; `verify` then checks the partitions by another route | 1,280 MiB beside 729 for `web24`, and 551 beside 344 for `road24` |

The copy is written from the spools, so the input is read once. Writing both took 0.15 to 0.23 s, to memory.

Weights are kept if the input has any, in pieces of their own that `pagerank` skips. Whether it has any is known only once
it is read, so spools now leave a missing weight out and add it on replay. Otherwise a crawl would have been shuffled and
built with 8 bytes of ones for each edge.

Each file's checksum is seeded with the job, the attempt and the file's name. A sound file of another graph is then as
unreadable as a damaged one, even if both were prepared from the same edges.

The coordinator cannot know whether the layout suits a program. It gives the job the graph's number of partitions, and
members report that they took them as they are, which stands for the saved graph when a checkpoint is logged. That number
need not divide among the workers, which returning a job to its first layout had assumed.

## Measured

16 workers of one thread on 16 cores, files in memory, while other work kept the machine's other 16 cores full. Medians of 7
runs by turns, in seconds. The settling engine lays out its own edges under `restore`.

| Job | From text | Prepared (range) | Share | `link` | `read_saved` | `plan` | `restore` |
|---|---|---|---|---|---|---|---|
| `pagerank`, `web24` | 1.527 | 0.204 (0.194 to 0.213) | 0.13 | 0.013 | 0.084 | 0.099 | 0.005 |
| `pagerank`, `kron24` | 2.269 | 0.247 (0.228 to 0.281) | 0.11 | 0.016 | 0.114 | 0.099 | 0.009 |
| `sssp`, `road24` scrambled | 2.877 | 0.209 (0.192 to 0.263) | 0.07 | 0.018 | 0.066 | 0.037 | 0.073 |
| `sssp`, `road24` | 0.586 | 0.204 (0.192 to 0.378) | **0.35** | 0.019 | 0.058 | 0.038 | 0.079 |

Twenty iterations on the default layout took 1.56 s against 1.54 from text on `web24`, and 1.75 against 1.65 on `kron24`.

**`road24` in its natural order misses the fifth**, which would be 0.12 s. It is not slower to take up than the others; its
text is small and sorted, and loads quickly. Each worker makes about 106 MiB of arrays before the first superstep, and holds
the edges twice: by target in the partitions, and by sender for settling. A program that only touches that much fresh memory
in 16 processes takes 0.054 s. Turning the edges round takes about 0.025 s of a worker's processor, by `perf`.

| Tried on `road24`, medians of 9 | Before | After | Kept |
|---|---|---|---|
| Rows that stay in their shard are numbered once, not for slots, the shard and the district; the source is found by bisection | `plan` 0.062, `restore` 0.075 | 0.040, 0.066 | Yes; it shortens every load and recovery of such a job |
| Whole-number weights are saved in one to four bytes | 614 MiB, `read_saved` 0.077 | 344 MiB, 0.063 | Yes, for the bytes; the whole load did not measurably change |
| A district's arrays are zeroed a shard at a time, to be in cache when filled | `restore` 0.066 | 0.062 | No: within the noise |

**Wrong guess.** Reading the files was expected to dominate. Copying them out of the page cache and checking them took 0.014 s
of a worker's 0.2; page faults and clearing pages took more. What is left to try is to save the edges by sender, and let a job
that settles do without the partitions. That is a second layout through the plan, the shards and the memory budget, for 0.1 s.
From a bucket, where the bytes would dominate, nothing has been timed.

## String ids

The runs of strings are files of their own, so a graph of numbers keeps its format. The plain copy of the edges holds the strings' numbers, and a job that
loads anew takes the runs as they are. That is why it cannot add `--vertices`, whose strings would shift the numbers. `prepare` sorts the strings twice,
because the first sort's numbers are freed to build the partitions.

## Time and size at `2474812`

Seconds from submission to the first superstep, on 16 workers of one thread, with the files in memory. These are medians of 7
runs. `bench/query sssp --kind road --prepared` repeats one on a graph of the same kind, or without
`--prepared` from text; the other rows take `--ids scrambled`, or `pagerank` with `--kind web` or `power-law`.

| Job | From text | Prepared | Share | Text, MiB | Prepared, MiB |
|---|---|---|---|---|---|
| `pagerank`, `web24` | 1.53 | 0.20 | 0.13 | 4,255 | 2,009 |
| `pagerank`, `kron24` | 2.27 | 0.25 | 0.11 | 4,268 | 2,412 |
| `sssp`, `road24` with scrambled ids | 2.88 | 0.21 | 0.07 | 922 | 1,021 |
| `sssp`, `road24` | 0.59 | 0.20 | 0.35 | 922 | 895 |
