# Supersteps on a slow disk and one core

The first [Lean rehearsal](lean.md) took 51 s a superstep for 1.22B edges a worker. It read 4.5 GB from a disk of 265 MB/s, and reading, folding and sending mostly followed
each other. With hashed ids, 3.1 GB of batches would also have been written and read back. This page has what was done about that.

## What each step gained

The first three columns are of `web24` on one worker of 900 MiB, for 20 iterations, with direct reads held to 265 MB/s by a preloaded library. They are single runs side by side on a busy machine.
The last is the rehearsal on 14 machines, which also went from relays to a direct exchange.

| Commit | Change | Direct reads, GB | Plan, s | Supersteps, s | One rehearsed superstep, s |
|---|---|--:|--:|--:|--:|
| 880f9b78 | | 14.7 | 12.6 | 58 | 51 |
| 62ce89f4 | Sinks are skipped on scratch too | 11.2 | 18.0 | 42 | |
| 43401aa0 | A window, shared reads, compressed send indexes, smaller waves | 8.2 | 14.9 | 29 | 25 |

The four changes of the last row were not timed apart. Folding early, interleaving and the links' buffers do nothing on one worker, and were not timed by themselves.

## Fewer bytes

- **Sinks.** Dividing the tape costs one more read and write of it, a wave at a time, and saves a quarter of every superstep. Counting the edges to sinks read every tile once for each stripe, which
  was harmless in memory and would have been 12 million reads. The lengths are now noted while a tile is divided.
- **Send indexes** take about one byte a vertex on scratch instead of eight, since a place follows from the last one of like degree. They are therefore evicted before the tape. In memory they stay plain, or a sparse superstep would decode a whole partition for one vertex.
- **Batches are folded as they come,** into a total for each vertex: 0.5 GB in place of 3.1 with hashed ids, by arithmetic. Folding in the order of arrival would lose repeatable bits, and the order of ranks would make most batches wait.
  But each sender serves the ranks after its own, so the fixed order is now the nearest earlier rank first, with any amount of memory. Senders are folded in groups that cover half of a partition's vertices, so that its totals come into
  the cache about 18 times and not 64. With fewer than four groups, as in the order of URLs, the totals would be no smaller than the batches, and those wait as before.

## Overlap

- **A window.** The 8 MiB of buffers covered 30 ms of such a disk. An eighth of the pages' memory now reads ahead, also across the barrier. As a cache it would be used once in a superstep, and as a window it is used in every wave.
  Pages of 50 KB would have wasted most of each buffer, so several now share one, and neighbours share a read.
- **Interleaving** (d9b31d0d). The second rehearsal still had 6 s of only reading, and then 15 s of sending with the disk at a quarter of its speed. A member's own stripes have most of its edges and came last. A tape that will be paged now spreads them among the others.
- **Allocation** (d9b31d0d). A fifth of the main thread's time was in `malloc`, mostly for frames that grew step by step, in a heap where evicted pages have left holes. Frames are now reserved once. The holes remain, and TLS still allocates for each record.
- **The links' buffers** (52412d05) were left at 2 MiB whenever scratch could not hold ten snapshots beside the pages. That may be why 12 workers took 35 to 45 s a superstep where 14 took 23.

## Rejected, by arithmetic

The rehearsal's machines move 78 MB/s each way with their whole core, so a byte on the network costs 13 ns, and one from disk about 1 ns. A hashed share sends about 460M values, or 2.3 GB, in each superstep.

| Idea | Saves in a superstep | Costs |
|---|---|---|
| Histories in pages | About 2.5 bytes a value, or 15 s | 20 bytes of disk traffic a value even if they are kept coded: 9 s of the core, 17 s more of reading, two more decodings, and 4.6 GB of scratch |
| Computing the last totals again beside the new ones, and sending differences | About 1.5 bytes a value, or 9 s | Twice the messages and bins, which is 650 MB that a worker does not have, and about 4 s |
| Communities from pages | About half, or 24 minutes in 50 iterations | About 28 GB on the network, three more passes over the spools, and 15 to 20 minutes, again after a loss. Their 13 GB do not fit beside 17 GB of spools |
| Holding the senders once | 2.1 of 17 GB of scratch | Every recovery would first put blocks together from two lanes of tiles. The 5.8 GB of targets would stay |

So the hashed job is projected at about 50 s a superstep on those machines, of which 30 s are the network, and to miss its hour. Communities are the only idea here that could halve that, and they would pay best in `prepare`.

## Scratch for one of 64 workers with hashed ids

These are estimates, in GB.

| | Before | Now |
|---|--:|--:|
| Partitions | 8.7 | 8.7 |
| Tape, places and send indexes | 6.2 | 5.8 |
| Batches | 3.1 | In memory |
| Three checkpoints with their fragments | 3.3 | 3.3 |
| In supersteps | 21.3 | 17.8 |
| While a recovery plans, less 1.2 in memory | 18.7 | 18.7 |

Making the plan's lists of targets in several passes would not lower the peak, since the lists of mirrors that replace them are as large. With 22 GB, 56 workers are at the edge, and 48 pause.
