# Skipping the pages that link nowhere

**Problem.** A quarter of a generated crawl's pages are sinks, and so are three quarters of Common Crawl's hosts. Until the last update their ranks
matter only as a sum, yet their rows, slots and calls were worked in every superstep. [An earlier trial](compression.md#two-more-savings-which-were-not-kept)
pooled only their bytes and gained nothing on real machines, where most of a superstep is processor time.

**Choice.** Lumping, as in Lee, Golub and Zenios. A program declares `lumps_sinks_until`, and is otherwise unchanged.
The plan [moves](../crates/engine/src/plan/sinks.rs) the rows and slots that lead to sinks into a second *lane*, which lumped supersteps
[skip](../crates/engine/src/strict/sinks.rs). In its place each partition sends one message, which is the sum over its senders of their message times their edges to sinks.

## Options

These were decided by reasoning, and only the last was built.

- **The program takes the dangling rank as 1 minus the rest.** The engine would only skip. But a subtraction enlarges relative errors by about
  `2 / (1 - d)^2`, so the bound on rounding would cost more bits, and fail as the damping nears 1.
- **Every worker learns all sinks before it plans.** That is a bit for each vertex of the graph on each worker, or 500 MB at full size.
- **One sink is called with the mean message.** That needs a division, and so floats.
- **One sink gets all messages, and another stands for the rest.** This needs only the combiner and the aggregator. So the tests can use a program in exact
  arithmetic, and a receiver need not know whether a sender has lumped.

**Two full supersteps end the job, and not one,** so that the report's `change` is exact. In the first of them the aggregate is still the lump's, or the job page would show a spike.

**It is off with `--repeatable`,** since it changes the order of sums and depends on the memory. It is also off where it would save less than three supersteps' slots,
which covers `kron24`. At first that counted only the supersteps that an attempt had left. But then a worker that was replaced late in the job changed the answer's bits.

## What it gains

`generated:web?scale=23`, 50 iterations, 8 workers under 4 machine names. Every rank was verified.

| | MB in all | MB between machines | Worst error |
|---|--:|--:|--:|
| Before | 4,431 | 1,437 | 6e-12 |
| Lumped, and with [two more bits rounded](compression.md) | 3,284 | 1,009 | 2e-11 |

By itself, on `web26` with 16 workers, lumping saves 24% of the bytes and 3 of 17.6 s. [Another page](compression.md#halving-the-bytes-again) has those runs, and other graphs.
Dividing the plan took up to 1.1 s more of loading there, at 67 million edges a worker, and every attempt pays that again.

## What is left

- A recovery could keep the lanes of the pairs of workers whose partitions have not changed.
- A tape on scratch was at first not divided. [It now is](slow-disks.md).
- Weighted PageRank needs each sender's weight to sinks in place of its count. With seeds, the sinks that are seeds would have to stay in the main lane.
- `--initial` could lump from its second update on.
