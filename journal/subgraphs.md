# Subgraphs

## The problem

A ranking team could not drop dead pages, count a repeated link once, reverse a crawl or rank its largest component. Each needed another tool to write all edges again.
The aim was 1.25 times the plain job for PageRank without a hundredth of the pages. A table of ids may be as large as the vertices, so it cannot go to every worker.

## Where vertices are left out

| Option | Verdict |
|---|---|
| While a split is read, before its spool | **Chosen.** The sample, the early refusal, contraction, the shuffle of sorted input, `prepare` and every recovery see only the subgraph, and none of them changed |
| Whenever a spool is replayed | Not built. Every chunk would be decoded, where a sorted input's chunks now reach the builder as they are. Removed strings would keep their numbers, so `checksum` would differ from that of the same subgraph in a file |
| After the build, along the mirrors | Not built. It sends the least, but changes the degrees of partitions that must never change |

The other end of a removed edge stays a vertex, so the reader lists it. Those lists are chunks of their own, because one far id would spread a sorted chunk over all partitions.

## How a reader learns which ids go

The tables are always partitioned by a hash first, and `--without` is taken from `--within` there.

- **Questions.** Each reader goes through its splits, sends their ids to their homes, and hears which go. It then reads the splits again. The answers stay in pages with the spools, so a recovery asks only for the splits that change hands. Nobody takes over a slow reader's splits in such a load.
- **A copy.** The set goes to every member if it has no more ids than a member has edges, and takes at most 128 MiB and an eighth of any member's free memory. Dense ids are then a bitmap.

Both give the same chunks, so attempts may choose differently. A string is known by its 128-bit hash here. Among four billion strings and as many rows, a chance match has a probability of about 2^-63.

## Repeated edges

They meet in one row of one partition, so the builder drops them in one pass over its rows. The first version called the merge of changed graphs, which built each partition twice. It was replaced before it was timed, and changed graphs now use the new pass too.
Senders keep the order of their degrees before the merge, so some send indices compress less well on scratch.

The builder cannot serve a program whose layout adds reversed copies to a directed graph, since a copy would merge with a real edge. Nor can it write the plain edges of a prepared graph.
There, each edge is sent to the home of its two ends, which answers with the positions of the repeats. We considered keeping the repeats in a prepared graph and noting the option. A later `--min-weight` would then have found an edge that `--distinct` had dropped.

## Measurements

The job is PageRank with 50 updates on a crawl of 16.8 million pages and 268 million links in Parquet, on 8 workers of 2 threads on a quiet machine of 32 cores. The cases ran in turn, three times. The host withheld processor time in the first turn.
`923f5424` has none of these options, so the ratios are to the plain job of the same build. The first turn's two outputs with `--without` were verified. `bench/features --only pagerank` has such cases.

| Case | Load, s | Whole job, s | Ratio in each turn | Peak, MiB |
|---|--:|--:|--:|--:|
| Plain | 1.37, 1.06, 0.84 | 4.92, 4.28, 3.22 | | 424 |
| **Without a hundredth, copied** | 1.85, 1.56, 1.16 | 5.94, 4.31, 3.87 | **1.21, 1.01, 1.20** | 419 |
| The same with 5 million other ids, by questions | 2.12, 1.77, 1.77 | 5.38, 4.59, 4.61 | 1.09, 1.07, 1.43 | 412 |
| Within the largest component, copied | 1.69, 1.38, 1.49 | 4.89, 3.79, 4.10 | 0.99, 0.89, 1.27 | 417 |
| `--reverse`, which unsorts the input | 1.91, 1.52, 1.55 | 5.72, 4.63, 4.42 | 1.16, 1.08, 1.37 | 443 |
| `--distinct`, which leaves 211 million links | 1.08, 0.84, 0.91 | 4.16, 3.29, 3.33 | 0.85, 0.77, 1.03 | 399 |

The supersteps vary by more than the options cost, so the loads say more. A copy adds 0.3 to 0.5 s to the load, and questions add 0.7 to 0.9 s. Two look-ups for each edge should take about 0.05 s here, and we have not profiled the rest.

A later run on an idle machine had 16 one-thread workers and five turns, and every answer was verified. The plain job took 4.21 to 4.38 s, and the job without a hundredth 4.48 to 4.81.
**The ratios were 1.06, 1.09, 1.12, 1.05 and 1.10, which meets the aim at this size.** That table is copied, and adds 0.35 s to the load.

**The job on 800 workers was not run.** Its 43 million ids are too many to copy, so it would ask, and read its input twice. Reading is a quarter of that job, so it would probably miss 1.25.
The next step is to spool the first read, and to sift the spool.

## The largest component

`wcc` folds each component's size already, so one more round finds the greatest. `scc` counts at each component's smallest id, in two more phases. Both then leave rows out as they write.

## A prepared graph of strings

Its numbers are the strings' places, which change if a job adds or removes any. Such a job now spells the edges out and sorts the strings again, as `wcc --initial` did. Each split reads all runs of strings for that, so a large graph is better read from its files.

## A repeated table

`--without a --without b` looked for the file `a,b`. Users would expect the union, as with `--input`, but a job's record has one URL for each table, and more would change the log's format.
Joining the URLs into a glob would skip the checks for unfinished outputs without saying so, and could not span two buckets. So a repeated table is refused by name, with the advice to give a folder or a glob.
