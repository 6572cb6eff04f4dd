# Communities for crawls without locality

[Labels by position](labels-by-position.md) has since replaced the sampling and the propagation that this page describes.

**The problem.** With scrambled ids, `web24` has 101M slots for other workers instead of 15M, and 162M rows instead of 43M. On 16 workers of
one thread it sent 6.5 times the bytes, and 50 iterations took 16.9 s instead of 5.1 s. [Regions](regions.md) do not help: cells grown by
hops follow the third of the links that lead anywhere.

Times are single runs on a machine that was busy with other work, with the variants alternating. They vary by a fifth. Counts repeat.

## Which clustering

A single-process prototype, which is not in the repository, ordered the vertices, cut the order for 16 workers, and counted the slots for other
workers, in millions. `web22` is the yardstick's crawl. `generated` is this project's at the same scale, in which far links are twice as common. `cnr13` is 13
joined copies of cnr-2000. Unless it says otherwise, a row has 16 out-links of each vertex, 8 sweeps of 4 turns, and no links to hubs.

| Order | `web22` | `generated` | `cnr13` |
|---|--:|--:|--:|
| Natural | 4.2 | 8.1 | 0.6 |
| Scrambled | 25.3 | 29.3 | 11.5 |
| Label propagation, ties in one fixed order | 4.5 | 16.3 | 2.4 |
| The same, without the vertex's own vote | 4.5 | 26.5 | 2.0 |
| **A new order of ties in each sweep, with its own vote** | **4.3** | **11.4** | **2.3** |
| The same after 5 sweeps | 5.0 | 16.2 | 2.5 |
| A new order of ties, without its own vote | 4.4 | 9.9 | 2.1 |
| The same with 8 links | 5.1 | 18.5 | 2.5 |
| The same with 32 links | 4.5 | 9.0 | 1.9 |
| 8 links, followed both ways, ties in a fixed order | | 21.7 | 3.9 |

- With a fixed order of ties, one label took 42% of `generated`, and 84% without the own vote. That is also why I did not build an order by min-hash,
  which is one sweep with nothing but ties.
- Leaving out the own vote is a little better, but about twice as many labels change on `generated` and `cnr13`, and changes are what is sent.
- Voting in four turns did in 5 sweeps what voting all at once did in 8.
- Contracting the clusters and attaching each to its heaviest neighbour was tried on `web24` and `cnr83` with 8 links. It gave 63M for 67M and
  14M for 19M, and needs a sort of all cut links, so it was dropped. At 800 workers the variants ranked much as at 16.

I had guessed that 8 links and both directions would do. Both directions count a reciprocal link twice, and such pairs never change their label again.

## The distributed form

It uses the homes, the lining up and the directory of regions. A target sends its label only when it changes: on `web24` the sweeps sent 98M, 63M, 36M,
15M and 6M records for 106M links that lead to voters. Sweeps end when fewer than a twentieth change. Labels have 32 bits. With 16, the labels that win ties would each collect
many large sites among four billion pages.

Three things keep a hub from swamping one home. Popular vertices are found from a hashed sample and take no part. A cache of recent names
removes most repeated questions for new ids. Vertices go to their label's home only as counts.

| Change | Seconds in the stage, scrambled `web24` | Peak, MiB |
|---|--:|--:|
| First version | 5.5 to 6.0 | 211 |
| Lookups in batches, votes with vector instructions, an early end | 5.2 | 215 |
| The allocator keeps freed memory | 4.5 | 278 |
| Parcels in pages of 64 KiB, and no second reading of splits without weights | 4.3 to 4.4 | 227 |
| Huge pages as well (not kept) | no gain | |
| A dangling vertex asks only the listeners at one home (`7d41abf`, not kept) | 4.3 against 4.6, but 5.9 against 5.6 on `cnr83`; 8% more bytes | 232 |

The profile is now flat: no function has more than a twelfth of the stage.

## What it gains

Seconds for the whole job of 50 PageRank iterations, on 16 workers of one thread and loopback unless it says otherwise. The ids of `cnr83` are 64-bit hashes.
The last column is with the first version of the faster edge loop for short rows, which was not merged yet.

| Graph | Natural ids | Scrambled | With communities | The three with the faster loop |
|---|--:|--:|--:|--:|
| `web24`, three runs | 6.4, 6.3, 5.6 | 16.8, 16.7, 16.2 | 12.1, 11.7, 10.3 | 4.3, 9.9, 9.1 |
| Its bytes an edge and superstep, not coded | 0.46 | 3.00 | 0.50 | |
| Its largest worker, MiB | 175 | 289 | 203 | |
| `cnr83` | 5.4 | 18.7 | 14.0, 12.9, and once 34 for no reason that I found | –, 11.9, 12.0 |
| Its bytes | 0.13 | 2.21 | 0.52 | |
| Its largest worker, MiB | 219 | 369 | 343 | |
| `web24`, 2 workers of 8 threads | | 13.8 | 12.2 | |
| `web24`, 1 worker of 16 threads | | 12.0 | 12.3 | |
| `web22`, links of 200 Mbit/s, values coded | | 13.8 | 8.3 | |
| `web22`, links of 1 Gbit/s, values coded | | 4.2 | 3.8 | |
| `web22` | | 3.3 | 3.1 | –, 2.4, 2.5 |
| `web22`, rows in no order | | 3.5 | 3.9 | –, 2.6, 3.3 |
| `web22`, 2 workers of 8 threads | | 3.2 | 3.6 | |
| `web22`, 64 workers on 16 cores | | 6.6 | 7.0 | |
| `web18` | | 0.32 | 0.37 | |

So scrambled `web24` takes 1.85 to 1.9 times as long as natural, where the aim was 2. With the faster loop it takes 2.15 times, and 2.3 without communities.
The limited links are those of `bench/bad-network`, with PageRank in place of `checksum`. Regions on scrambled `road24`, which share the new index, took 5.2 and 2.8 s against 4.3 and 3.0 s before, in the same memory.

## When to try

The stage costs as much as it saves in about 25 supersteps with the edge loop that I began with, and in about 45 with the faster one, on loopback. On links of 200 Mbit/s
it is about 20, and at 1 Gbit/s about 40. The threshold is 40, since the jobs that matter cross a network. `prepare` always tries.

On one machine the table shows losses, so a job there needs 60 supersteps if its graph has fewer than 2^23 vertices, and 100 if most of its edges have another source
than the edge before. These two numbers are estimates from the table and were not measured. Scrambled `web24` is still renumbered for 50 iterations.

A graph with a quarter of its sampled edges within partitions is ruled out at no cost, and so is a small one. Otherwise one pass compares the targets
of the two ends of 1,024 edges. They had one in common for 298 edges of scrambled `web24` and 728 of `cnr83`, against 4 and 6 by chance. `kron24`
fails this test, and pays 0.2 s of 8.7 s for it.

## What the review found

- Six more runs of `cnr83` with hashed ids took 13.1 to 14.1 s, against 18.5 s without communities, all with the older edge loop. The run of 34 s did not recur.
  The four outputs that were compared had the same bytes, and every rank was within 5e-13 of a separate computation on cnr-2000.
- A made-up social graph passes the test and loses. It has 2M vertices and 28M edges, and each vertex is in two groups of ten. Its 50 iterations took 2.7 s
  instead of 2.1 s on one machine, and sent 17% fewer bytes. The test sees triangles, and cannot tell whether the groups overlap.

## What is left

- A social graph on several machines, or a large one, pays for the stage and may gain little.
- `cnr83` keeps four times its natural bytes. Probably most of that is pages that only long lists link to: the sample misses them, so they get no label.
- A worker that is lost before the graph is saved costs the whole stage again.
- Nothing was run on more than 64 workers, or on a real social graph.
- Programs that read their own edges, such as weighted PageRank, are never renumbered.
