# Doing loading's work while the store is being read

**Problem.** On 16 machines with a separate store, `8565f6d` read for 14.5 s with its cores mostly idle. It then shuffled for 2.7 s and built for 2.7 s.
The input was sorted, so nearly every edge was decoded from its spool, coded again, and sent to the worker that already had it.
The reading itself is in [bucket-io](bucket-io.md#aligned-blocks).

## What can be done before the cuts are known

| Option | Result |
|---|---|
| Spool in the shuffle's coding, send whole chunks on, and let the builder read a worker's own chunks where they lie (`296af6d3`) | Chosen. The shuffle of a sorted input takes 0.03 to 0.09 s in place of 0.9 to 2.5 |
| Cut a sorted input by position in its files, and build while reading | Not built, since it would suit only the synthetic crawl. Its row groups all take 3.32 to 3.35 bytes an edge, and the fullest piece has 1.002 times the mean edges. Those of cnr-2000 take 1.5 to 3.6, and its fullest piece of 0.8 million edges has 1.28 times the mean |
| Cut an unsorted input by its first splits, and shuffle while reading | Not built. A worker with 1.07B hashed edges has 17 GB of spools and receives 14 GB, and 24 GB of scratch cannot hold both. Without spools, a loss while loading makes all workers read everything again. By arithmetic that costs 5 to 9 minutes, and the overlap saves 2 to 3 |

So building still follows reading, and an unsorted input is still shuffled after it.

**One coding.** A record has a byte of flags. Sources are coded once for each run of edges. In a sorted chunk, targets near the sources take 16 bits and
the others whole bytes. That is larger than the shuffle's old coding, 2.8 bytes an edge against 2.4 on the synthetic crawl and 2.7 against 2.0 on cnr-2000. But it is quicker at both ends, and such chunks
seldom cross the network. A crawler that hashes its ids and writes a page's links together needs under 8.6 bytes an edge, where its spools took 16 and its shuffle 13. Both then fit in 24 GB at once.
Rows in no order take what they did.

A chunk that waits for the builder keeps its scratch space if its spool is evicted. Otherwise a compressed file, which is one split, could be read again for each of its partitions.

## The builder

It numbered all targets, and scattered the edges through one table of cursors. Now near targets take a counting sort and far ones a radix sort (`a42be1c2`). The table gives
nanoseconds of processor time an edge, on a busy machine, with the two builders taking turns in one process. They gave the same bytes on every input.

| A few partitions of | Before | After |
|---|---|---|
| 41 copies of `web24` | 22, 18, 21 | 13, 12, 13 |
| The same in no order | 29, 25, 32 | 27, 23, 20 |
| The same with hashed ids | 49, 49, 49 | 36, 33, 48 |
| Hashed, with 4 million edges in each | 80, 73, 65 | 53, 51, 43 |
| Copies of cnr-2000 | 20, 17, 18 | 13, 11, 14 |
| A Kronecker graph without hubs | 30, 28, 28 | 17, 16, 18 |
| One with 2,551 hubs | 27, 27, 21 | 24, 20, 18 |
| `road24` with its weights | 32, 46, 32 | 37, 36, 31 |

**Wrong guesses.** We expected 8.5 ns on the crawl. The first version took 17, of which 2.6 went on gathering the rows class by class, and more on arrays that were mapped afresh for each partition.
Wide edges were first arrays of bytes with the target at offset 2. Loading that after copying the array stalled, and emitting rows alone took 10 ns an edge.
Weighted edges all take the radix sort, which is why roads gain nothing. What is left is flat: no function takes more than 2.5 ns, and the kernel takes about 3 for the partition's fresh pages.

## Whole loads

16 workers of one thread on 32 virtual cores, with the input in memory. `0a7e7550` and `1b469123` took turns, and the host withheld much time from the first runs. The builder was still that first version.
Each cell has the seconds of three runs. The shuffle shows what the one coding gains, and the build mostly what the builder does.

| Input | Shuffle before | After | Build before | After |
|---|---|---|---|---|
| 4 copies of `web24` | 2.47, 1.55, 0.92 | 0.05, 0.06, 0.03 | 4.25, 3.53, 2.58 | 2.75, 2.36, 2.52 |
| 332 copies of cnr-2000 | 0.92, 1.48, 0.90 | 0.09, 0.04, 0.04 | 2.66, 2.91, 2.26 | 2.38, 2.21, 2.16 |
| Scrambled `kron24` | 0.84, 0.95, 0.84 | 1.02, 0.80, 0.74 | 1.50, 1.85, 1.35 | 1.43, 1.18, 1.37 |
| `web24` in no order | 0.82, 0.99, 0.78 | 0.82, 0.79, 0.81 | 1.00, 1.07, 0.80 | 0.94, 0.89, 0.91 |
| Hashed, a page's links together | 1.54, 1.53, 1.15 | 1.04, 1.06, 0.96 | 1.73, 1.65, 1.34 | 1.38, 1.35, 1.29 |
| Hashed, in no order | 1.40, 1.66, 1.33 | 2.03, 1.35, 1.51 | 2.18, 2.17, 1.89 | 2.04, 1.87, 1.71 |
| `road26` with weights | 0.35, 0.41, 0.32 | 0.02, 0.02, 0.02 | 1.33, 1.20, 1.01 | 1.65, 1.38, 1.44 |

Reading and the peak memory were the same within the noise. Reusing the buffers of a bucket's requests, and sampling with vector instructions (`d4d88684`), together took the
reading threads from 18 to 12 ns an edge.

## On 16 machines

In the first runs at `4ba5448c`, reading took 22 s on links of about 160 MB/s, and building 3.2 s. A recovery read for about 2.5 s. **The shuffle still took 2.3 s,** which one machine did not predict, and that is not traced.
The candidates are ranges that `cut/mix.rs` has renumbered, so that a reader is not their owner; edges of hubs; and bytes of the survey that were still on their way. Counting the bytes that each member sends in the shuffle would tell.
In one load the first worker had read its share after 11 s and the last after 24, so handing splits from slow machines to quick ones may gain more than anything above.

## After a loss

A survivor keeps its spools, so only the lost share is read again. But the unread splits were assigned in runs from rank 0 on, so after a loss halfway through reading, most of the rest went to
workers that did not own it. A split now goes to the owner of the partition at the same place in the graph, as far as the balance allows (`b483fb31`). That gain was not measured by itself.

A spool that had been evicted, or had found no room, had lost the bounds of its chunks too, so a rebuild read all such splits again. The bounds now stay. When one of six workers without room for spools is lost, the others read
0.34 of a sorted input, where they would have read nearly all of it.

A loss during the shuffle of an unsorted input still discards what had arrived. Keeping it would need to know which splits each record came from, and the router mixes them.

## Hashed ids in a small worker

At a 32nd of the size, four workers with 33M hashed edges each, in no order and in uneven files, loaded in 256 MiB and 750 MiB of scratch. They read no byte twice, and peaked at 231 MiB.
The rest of this section is **arithmetic** for 64 workers of 1.07B edges, with 1 Gbit/s, disks of 250 MiB/s and a store of 2 GiB/s.

| Stage | Bound by | Minutes |
|---|---|--:|
| Reading 1.1 TB | The store | 8.5 |
| Shuffling 14 GB a worker | The link and the disk, 2 minutes each | 2 to 3 |
| Building | The core and the disk, 1 to 2 minutes each | 2 to 3 |
| A machine lost 60% into the shuffle: its share, the evicted spools, and the shuffle again | The store | 4 to 5 |

**Communities are not sought there.** They would take a superstep from 45 to 55 s down to perhaps 20, and so save about 25 minutes in 50 iterations. But [in memory](larger-than-memory.md#communities-within-the-budget-or-none) they take 200 ns an edge and
170 bytes a vertex, and the worker has 64. From disk, their four records an edge would be about 45 GB on the link and twice that on the disk. That is 7 minutes of a slow core, 6 of the link and 6 of the disk, or 12 to 19 in all.
Each loss before the graph is saved would repeat it, and the 25 bytes an edge that it writes do not fit beside the spools. With one loss while loading, nothing would be left of the gain.
A job with less than 85 bytes a vertex now skips the search before its first pass over the spools (`ad591472`), each of which would take 70 s.

For a graph that is ranked every night, the way on is to propagate labels on the built graph, where a sweep costs about one superstep, and to keep the new ids in a prepared graph.
