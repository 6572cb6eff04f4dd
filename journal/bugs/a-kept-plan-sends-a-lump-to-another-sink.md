# A kept plan sent a guest's lump to another sink, which broke a replay

**Harm:** lost time. **Status:** fixed. **Found by:** a loop of random faults on real processes.

**How it showed.** PageRank ran on a graph whose sinks have the highest ids. Just after a replay, all workers broke down with "104214084 messages were sent but 104272896 received". The job rolled back, and its answer was right.

**Cause.** A partition without sinks sends its lump to the graph's first sink. A kept plan took that sink from one member's first partition, which names its own first sink if it has any. So the lumps of guests could go elsewhere than before the loss.
If the two sinks were on either side of a torn barrier, those lumps were read twice or never. The count of messages caught that.

**Fix.** Each partition remembers the graph's first sink apart from its own addressee, and a kept plan inherits that one.

**Test.** `a_guest_without_sinks_sends_its_lump_where_it_did_before_the_loss`.

**Cost.** None.
