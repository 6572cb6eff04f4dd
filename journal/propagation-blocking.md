# Bins for sparse rows, and a faster edge loop

**Problem.** Short rows were a third of the processor time. Most of them lead far away, so each stripe had a few
thousand of every block's rows, and fetched nearly every cache line of the block's messages for them. The next stripe
fetched the same lines again. The larger the worker, the worse it was: a superstep took 2.4 ns an edge in the rows at
17 million edges a worker, and 4.0 ns at 67 million, which is near the main job's size.

**Choice.** Propagation blocking for sparse rows only. A block is sparse in a stripe if it has fewer rows there than it
has senders. Such a block writes those rows' totals to [bins](../crates/engine/src/dense/bins.rs) in order, and the stripe reads them
in order. Other rows are folded directly, as before. The stripes are done in waves that share one array of bins, so its size
is bounded. No slot is sent before the first wave's bins are written, and the stripes keep their order after that. A slot receives the same totals in the same order either way,
so a worker with little memory takes smaller waves or none, and computes the same bits.

## The result

Seconds of `seconds.compute`, on 16 cores of an otherwise idle EPYC with 512 KiB of second-level cache a core. These are medians
of three alternating runs, with their ranges, on 16 workers of one thread and with checkpoints. They were timed and not verified.

| | Before (`4c9314b`) | After (`fa74e63`) | Peak MiB of a worker |
|---|--:|--:|--:|
| `web24`, 20 iterations | 1.91 (1.67–1.97) | 1.31 (1.26–1.35) | 163, 177 |
| The same over the yardstick's, whose target is 0.65 | 0.89 | 0.69 | |
| `kron24`, 20 iterations | 2.06 (1.99–2.10) | 1.77 (1.71–1.87) | 165, 195 |
| The same over the yardstick's, whose target is 0.45 | 0.64 | 0.56 | |
| `web24`, 50 iterations | 4.34 (3.83–4.40) | 3.65 (3.33–3.66) | 177, 186 |
| Scrambled `web24`, 50 iterations | 12.7 (12.5–14.7) | 10.5 (10.1–10.6) | 297, 329 |
| Five copies of `web24` (84 million edges a worker), 10 iterations | 7.36 (6.76–7.36) | 3.98 (3.65–4.34) | 691, 774 |
| `web24` on one worker of 16 threads, 20 iterations | 1.69 (1.61–1.91) | 1.10 (1.02–1.13) | 1,942, 2,168 |
| `checksum`, `web24` | 1.90 (1.41–1.91) | 1.35 (1.33–1.38) | 163, 176 |
| `wcc`, `web24` | 0.54 (0.47–0.55) | 0.51 (0.46–0.53) | 237, 266 |
| Strict `sssp`, `kron24` | 0.73 (0.64–0.84) | 0.75 (0.73–0.81) | 298, 355 |

Both targets are missed on that machine, and the whole job on scrambled ids still takes 2.5 times as long as on natural ones.
On a busy EPYC with 1 MiB a core, 20 iterations went from 1.87 to 1.17 s on `web24` and from
2.21 to 1.31 s on `kron24` (one run each), and from 1.75 to 1.21 s on `cnr83` (medians of three). Planning is no slower.
A job with only a few busy supersteps pays for the bins' pages and gains nothing, as `sssp` shows.

## What each part gave

These are milliseconds of processor time for a worker's superstep on the busy EPYC, with the variants taking turns in one process.
Most of the variants are in `7d34036`, behind switches.

| Change | Where | Before | After |
|---|---|--:|--:|
| Bins alone | Rows, `web24` | 45 | 31 |
| Bins, with all that follows in both | Rows, 67 million edges a worker | 267 | 104 |
| The same, in a masked pass | Rows, `web24` | 71 | 37 |
| Prefetch the next runs of bins into the first-level cache | Reading bins, `web24` | 7.9 | 4.0 |
| Prefetch parcels and their places | Folding what arrives, `web24` | 8.6 | 4.7 |
| Read a block's messages in order before its rows | Rows without reading bins, `web24` | 18.0 | 15.9 |
| No bounds check for each edge | The same | 23.5 | 22.0 |
| Total 256 rows, and then add them to their slots | Hubs' rows, `kron24` | 15.1 | 12.5 |
| Stripes of at most 65,536 slots, where they had about twice as many | Reading bins, 67 million edges | 43 | 30 |
| No branch on whether a vertex has mail or out-edges | The per-vertex loop, `web24` | 10.6 | 6.7 |
| Prefetch the place of a later outgoing message | The same | 7.2 | 6.6 |

The bounds check could go because a block now records its greatest sender when it is built or read.

**The size of a wave.** Writing the bins of `web24` took 10.5, 8.3, 7.1 and 7.0 ms with waves of one, two and four bins
for each sender, and with one wave. For `kron24` it took 14.8, 12.3, 10.8 and 7.7. A wave has four for each sender, and at least four million.

## What lost

- **Binning every row** was as fast as binning the sparse ones (33.7 against 34.1 ms on `cnr83`, and 56.6 against 56.4 on `web24`).
  It needs more bins, and it leaves a worker nothing of its own to do while the network works.
- **Binning right after a shard computes,** while its messages are still in cache, was the first version. Reading them again
  costs under 1 ms, and a separate phase allows waves and knows whether the pass is masked.
- **Non-temporal stores** of the bins were slower on `web24` (10.1 against 9.6 ms) and faster on scrambled `web24` (16.4 against 21.0).
  They cannot be written for every type of message, and were left out.
- **Non-temporal prefetches** were within 3% of ordinary ones, and behave differently from one processor to the next.
- **Huge pages** for all of the heap changed nothing (40.7 against 40.2 ms), and neither did a tail without branches for long rows (40.4).

## Wrong guesses

**That the rest was bound by memory.** With bins, two workers on sixteen cores took as long for an edge as sixteen did. So the bounds checks,
which [had made no difference](edge-layout.md) while the loop waited for memory, now did.

**That a prefetch is as good as a load.** Prefetching a block's messages took a tenth of the time that loading them does, and gained a fifth
as much. Most of those prefetches seem to be dropped.

**That the compiler would keep a selection free of branches.** Both a comparison of floats and a product with a boolean became a branch on the
out-degree again. PageRank now multiplies by `1 - min(degree, 1)`.

## What is left

The cost of that wait for the first wave was not measured on a real network. A program that never sends to all neighbours, or whose messages
own memory, still has memory set aside for bins that it does not allocate.

No part stands out. Of `web24`'s 40 ms, direct rows take 9.5, writing bins 7, the per-vertex loop 6.6, folding what arrives 4, reading bins 4,
and frames and sockets 9. On loopback, more than a third of `seconds.compute` is now sending and waiting for the slowest worker.
A worker's slots for its own vertices still go through a frame, which costs an estimated 3 ms. Avoiding that was not tried.
The hubs of `kron24` are numbered by id, so the messages that are read most often do not share cache lines; ordering them by degree would change the saved format.
