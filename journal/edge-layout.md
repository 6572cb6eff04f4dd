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
senders have at least 1/32 of its edges. Below that they walk the senders' own edges, from an index that
is built on first use, and address each message.
