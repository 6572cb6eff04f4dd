# Labels by position, in pages

This continues [communities](communities.md), whose propagation it replaces. It is the first of two stages. [Moving before numbering](move-then-number.md) is the second, and has done the first two points of [what was left](#what-is-left).

**The problem.** The stage held about 170 bytes a vertex in memory, so [the Lean job](lean.md) with hashed ids went without it, and a superstep took 150 s instead of 36.
Where it did run, it sent two full names with each sampled link and an address with each label. All earlier figures also had the pages in the order of their URLs,
which no crawler writes. `generate --order fetch` now keeps each page's links together and shuffles the pages, and every figure here uses that or shuffled rows.

## The design

| Step | Before | Now | File in `load/renumber/communities` |
|---|---|---|---|
| A vertex's name | 64 bits | A fingerprint with two bits more than the number of edges has, up to 38 | `fingerprints.rs` |
| The sample | 15 links, each with its source | 31 links, in runs with the source once. Repeats are dropped | `links.rs` |
| Subscribing | A target and a place | The gaps between sorted fingerprints, in one list for each pair of homes | `propagation.rs` |
| A change | A place and a label of 32 bits | A bit for each entry of the list, and 24 bits for each change | `lists.rs` |
| The first label | A hash of the name | A min-hash of the page and its links | `links.rs` |
| Voting | 8 sweeps of 4 turns, on ballots of 16 places | 6 sweeps of 16 turns, on ballots as long as they need to be | `ballots.rs` |
| Between steps | All in memory | In pages, if memory is short | `all_to_all/kept.rs` |

Two vertices with one fingerprint vote as one. They are told apart again when they are numbered, so a collision costs only locality. The width depends on the number of edges alone,
and a turn on the home's number alone, so the ids depend on neither the workers nor their losses.

**Pages.** A member pages if it has less than 24 bytes an edge of free memory, and that much free on scratch. It decides alone, since no result depends on it. Whatever a step delivers,
a home's lists and ballots, the names and the translated edges then go through the pager, and only the home that has its turn is in memory. If scratch fills up after all, the member
stops paging, and the usual request for memory decides whether the job goes without. Regions are not paged.

## What it gains

These are loads of 67M edges from Parquet on 8 workers of one thread, followed by `checksum` with `--compress never`, which was stopped once one superstep's messages had crossed. `web22` is `web --scale 22 --ids random`, and `cnr21` is 21 joined copies
of cnr-2000 with hashed ids. A load's bytes are all that crossed the loopback interface of a private network namespace. An eighth of the traffic stays within a worker, so many workers would send a seventh more.
The superstep's bytes are the report's. Both are for each edge. The new binary predates the better loop for votes that is described below.

The host had 32 cores and a load average of 300 to 700. So wall times mean nothing, and processor times are inflated and vary by a tenth. Old and new ran side by side. Counts repeat.

| Input | Load's bytes: `923f5424` | Now | A superstep's bytes: `923f5424` | Now | Processor seconds: `923f5424` | Now |
|---|--:|--:|--:|--:|--:|--:|
| `web22`, fetch order | 26.0 | 17.3 | 1.48 | 1.09 | 30.9, 29.3, 30.7 | 28.9, 26.3, 27.8 |
| `web22`, shuffled rows | 44.1 | 32.7 | 1.49 | 1.10 | 47.0, 40.2, 40.4 | 41.7, 35.0, 35.8 |
| `cnr21`, fetch order | 26.0 | 17.6 | 0.45 | 0.41 | 35.1, 28.6, 29.5 | 31.6, 26.1, 26.3 |
| `web22`, fetch order, `--memory 96M`, one run | | | 2.45 | 1.09 | 25.4 | 38.4 |

With ordered ids a superstep of `web22` sends 0.78 bytes, and the same run takes 4.3 s. With `--memory 96M`, `923f5424` gave up on communities, which is why it was quicker and sent more afterwards.
It was refused at 94M. The new code renumbers at 80M, and the job runs from 92M. What it needs after the renumbering now sets that limit.

On `web24` in fetch order with 64 workers, 60 iterations of PageRank sent 0.162 values an edge and superstep, where ordered ids sent 0.116. That misses the aim of 0.135, which a prototype reached.
Those two runs were not verified, and `923f5424` was not run at that size.

- **Turns.** Eight turns left 1.16 bytes in a superstep where sixteen left 1.09, and the load sent the same.
- **Counting votes.** In a loop over made-up ballots, masking the unused places by comparing indices took 76 ns a ballot, because the compiler summed the votes bit by bit. A mask that is loaded from a table took 59.
  Two passes, of which the first has no branch, took 52, and were not kept.
- **Sinks still follow their voters.** Leaving them by hash would save about half a byte an edge, but would cost every program that does not lump sinks.

## The roofline, and a wrong guess

A prototype without sockets, files or checksums took 71 ns an edge for the whole renumbering, of which 38 were propagation. I expected the new propagation to cut the processor time of the load by a quarter. It saved about a tenth,
since it samples twice the links, and the rest of the stage is unchanged. This is the profile of the whole run on `web22` in fetch order, by the names of the functions.

| Share | Work |
|--:|---|
| 20% | Sampling, subscribing and voting. The votes alone have 5% |
| 22% | Translating: the cache of recent names in two passes, the homes' indexes, and packing |
| 15% | The kernel, mostly copies between sockets |
| The rest | Reading, routing, building, planning, and copies in memory |

So the aim that a hashed job takes 1.8 times an ordered one on one machine is not met, and was not measured on a quiet host.

## What is left

First find why the cut of `web24` is worse than the prototype's. That kept 31 *distinct* targets, whereas repeats are dropped here only after the choice, and `web` has many. It also never ended its sweeps early.
Neither difference has been tried alone. Then:

1. **Move the edges before they are translated.** Today every name that misses a small cache goes to its home and comes back as an id, in two passes over the input, and the translated edges are then sorted and shuffled.
   Instead, send each page's links as they are to the partition of its label. That partition numbers its pages and its distinct targets in one table, and asks the homes only for the foreign ones, which are 0.1 to 0.2 an edge.
   The prototype took 33 ns an edge for that. It replaces `Questions`, `Renumbered` and `Recent` for communities, and gives the builder sorted edges. A label that is too large must be cut by hash.
2. **Route shuffled rows to their source's home while reading,** so that they are in fetch order from then on. They now cost a source with every sampled link, and a question for both ends of nearly every edge.
3. **Send gaps and fingerprints in bits.** Columns are packed in whole bytes, which wastes about a byte an edge.
4. **Run it at the size of Lean.** Nothing here ran on separate machines, on a slow disk, or with more than 1,024 homes. Each home keeps 32 bytes for every other, which is 134 MB a worker with 16,384 homes on 64 workers.
   The 96 turns are a round each. The threshold of 40 supersteps was not measured again.
5. The progress bar moves with each chunk in the four passes over the edges and with each turn. It stands still within the three steps that make the lists and the ballots.
6. A job that will be refused for memory in any case may now renumber first, where it used to give up early.
