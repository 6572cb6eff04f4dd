# Plan once, then ship values

**Problem.** A busy superstep should cost little more than reading the edges once (9 ms for `web24` on
16 cores in the design study, against 46 ms for its tuned loop and 164 ms for Gemini). The layout must
also be quick to build, and must survive a change of owners without being built again.

**Choice.** Three layers.

- A *partition* is cut in blocks of 65,536 senders, so a sender is 16 bits and a block's messages are
  512 KiB: they stay in a core's second-level cache. Its edges are rows, one for each target, grouped by
  length so that the inner loop has a constant trip count. It names targets by id, and is never changed.
- A *plan* maps rows to slots and slots to the owner's vertices. It is made afresh in each attempt.
- A *stripe* is the rows for one owner and range of ids. Its slots are the frame that is sent.

**Set aside on paper.** Fixed tiles of (source partition, target partition) with two 16-bit ends for each
edge need no plan at all, but at 4 billion vertices a worker would have millions of tiles with about three
edges each. One compressed-row array over a whole worker has the fewest rows, but must be rebuilt
whenever the worker adopts a partition.

**Supersteps in which only some vertices send** use the same rows with a mask, while a partition's
senders have at least 1/32 of its edges. Below that they walk the senders' own edges, and address each
message; [quiet-supersteps.md](quiet-supersteps.md) tells how those edges are found.

## What was measured

Two kinds of virtual machine, both with other tenants: a Xeon with 2 MiB of second-level cache a core,
on which other work was running too, and an otherwise idle EPYC with 512 KiB. The same binary varied by
up to half between runs on either, so only large differences are established. All runs are 16 workers
of one thread. At the baseline (`d119af3`) a `web24` superstep on the Xeon took about 42 ms of processor
time a worker: 21 in the rows, 9 in the per-vertex loop, 4.5 in delivery, 7 in copies and the kernel.

**Kept.**

| Change | Before | After |
|---|---|---|
| Deliver into one cached array just before a shard computes, not into each shard's own (`0115ef3`) | 4.8 ms, 10.9 bytes an edge | 3.8 ms, 9.4 |
| Pass the program as an argument of the loop, so that PageRank's `1/N` leaves it (same commit) | 9.4 ms | 8.5 ms |
| Cut stripes by cache, across owners (`c32f1d8`); time in short rows, `kron24` | 22 ms | 19 ms |
| Slots of 16 bits (`9ebe02d`); `kron24` | 11.0 bytes an edge | 10.2 |

Together, with senders ordered by degree and a prefetch in the per-vertex loop, 20 iterations of `web24`
on the EPYC went from 1.93, 2.48 and 2.31 s to 1.70, 1.71 and 1.86. Those last two are inside the noise
on their own (without the order 1.58 to 2.01, without the prefetch 1.79 to 2.02); they were kept because
their medians were better on `web24`, and are the first things to take out if they get in the way.

**Stripe size**, in ms of short rows on the Xeon:

| Slots | 80,000 | 160,000 (kept) | 320,000 | One stripe |
|---|---|---|---|---|
| `web24` | 14.8 | 12.9 | 16.7 | 16.5 |
| `kron24` | 23.3 | 18.9 | 20.7 | 54.2 |

**Lost.** The variants are in `97c7cd9`, chosen by environment variables. Seconds for 20 iterations
without checkpoints on the EPYC, three runs each:

| Variant | `web24` | `kron24` |
|---|---|---|
| As kept | 1.48 1.49 1.50 | 2.12 2.05 2.11 |
| Read a block's messages in order before its rows | 1.57 1.45 1.38 | 2.17 1.97 1.93 |
| Gather 256 rows, then add them to their slots | 1.69 1.60 1.51 | 2.21 2.05 1.96 |
| Prefetch messages and slots 32 rows ahead | 1.70 1.50 1.86 | 1.95 1.66 1.90 |
| Stripes of 600,000 slots | 2.08 2.13 1.92 | 2.41 1.91 2.10 |

Prefetching gains a tenth on `kron24` and loses as much on `web24`, which is the main job. Blocks of
32,768 senders (1.77 to 1.94 against 1.70 to 1.86), unchecked indices, a branch-free test for dangling
pages and huge pages (1.75 to 2.06 against 1.83 to 2.18) showed nothing; they were one-line changes.

**Wrong guesses.** That instructions were the limit: removing the bounds checks changed nothing. On the
EPYC nine tenths of the samples in the loop for rows of one edge fall on one load. Each stripe is the
first to touch most lines of each block's messages, and there they come from memory or a shared cache.

**What is left.** That fetch: 16 to 22 ms of a `web24` superstep on the EPYC, and 19 to 32 of `kron24`'s.
[Propagation blocking](propagation-blocking.md) later cured it, and changed the size of a stripe.
