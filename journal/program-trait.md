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
