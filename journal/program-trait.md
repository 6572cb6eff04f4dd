# The shape of the trait

**Problem.** One small function has to be enough for the engine to run its fastest loop, and the trait
has to hold what later work needs: inboxes larger than memory, data of varying size, a vertex's own
edges, and results that do not depend on arrival order.

**Choices, and what was set aside.**

- *A combiner is a type with an identity*, not an optional closure. With an identity, slots and inboxes
  are plain arrays and the edge loop has no branch. A message that equals the identity must still wake
  its vertex, so who has mail is tracked apart from the values; the engine's `Erratic` test sends zeros.
- *Aggregators are the same `Fold` types*, in a tuple. Named aggregators would need a lookup a vertex.
- *Uncombined messages are ordered by their content.* The other way to be independent of arrival is to
  tag each with its sender and sequence. That costs 8 more bytes a message and ties the order to the
  placement; content order is the same on any number of workers.
- *`Datum` rather than serde.* The engine needs an order, a heap size and a bulk copy besides encoding,
  and decoding must compile to one load.
- *The usual results of a call come back by value* (one message to all neighbours, the halt flag), and
  the rare ones go through a `dyn Host`. The vertex's id is behind the host too: PageRank never asks.
- *`Messages::combined` folds in two levels.* A plain running sum of 20 million equal terms is off by
  more than 1e-10 (see the test in `fold.rs`), and the largest known hub has 95 million in-links.

## The master step

The coordinator is never on a superstep's path, and all members already hold the same bits of the aggregate after a barrier.
So each runs the step for itself, and it costs no round. What it broadcasts *is* the aggregate, changed in place, which was in
every checkpoint already. A state type of its own would read better, but an associated type can have no default, so every
program would have had to name one. The price is that a vertex passes a dummy for each `Broadcast` when it aggregates.

Ending the job could drop the messages in flight or deliver them. They are delivered, because the count of sent against
received is the last check that nothing went astray, and a job that ends early should not lose it.

## Edges and unknown ids

`edges()` borrowed the vertex, so a program had to collect its edges before it could send. They now come from a closure beside
the host, which the iterator copies. A message to an unknown id is dropped at the id's owner, the only one who knows, so it
counts as received. Dropping is a method rather than a constant, since one Rust type stands for many Python programs.

## Initial values

Sending a row straight to its id's partition takes one round, but is wrong for a renumbered graph, where a name says nothing
of its partition. Rows and vertices meet instead at a hash of the id, by the post that renumbering uses: three rounds, and
one way for every graph. It also finds duplicates among ids that are no longer vertices.

On `web24` (16.8 million rows; 4 workers on 16 cores of a busy machine; two runs each) that took 0.27 and 0.29 s from Parquet,
and 0.39 and 0.41 s from 476 MB of TSV. A worker's peak memory was 462 to 464 MiB, against 462 without. That is too little to be worth
saving with the graph, so a rollback to superstep 0 reads the files again. The memory for reading a Parquet file is guessed at
six times its size, which is too low for one whose values compress well.

PageRank must scale its starting ranks, whose sum is known only after superstep 0. The update is linear, so superstep 1 divides
what it receives, and no superstep is added. One warm iteration on `web24` is within 1.5e-15 of the reference, which divides first.
Cold runs multiply by exactly 1. In three alternating pairs of 50 iterations, supersteps took 6.0, 4.5 and 4.6 s before all the
additions to the trait, and 5.2, 3.6 and 3.9 s after: no cost shows through that machine's noise.

A negative rank was at first an assertion. The end-to-end tests refuse any log with a panic in it, rightly, as bad input is
no bug. Hence `fail`, which unwinds without one.
