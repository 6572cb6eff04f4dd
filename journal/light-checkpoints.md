# Checkpoints without the inbox

**Problem.** PageRank's snapshot took 16 bytes a vertex, and half of that was the inbox. At full size that is 70 GB, and a copy to peers
sends it over the same links as the supersteps. Yan, Cheng and Yang (2016) leave the messages out, and regenerate them from the vertices' values.

**Options.**

| Option | Bytes a vertex for PageRank | Verdict |
|---|--:|---|
| Save what was sent in place of what arrived | 16 | It needs nothing of the user, but saves nothing for a program with a combiner. |
| Save the inbox of the superstep before, and call `compute` again | 8 | The check would call a user's code with a value that it never had, which may fail the job. It is no use to `checksum`, which needs the old value. |
| An optional method of the trait gives the message from the value | 8 | Every user has to repeat a line of `compute`, and Python needs another entry point in the C interface. The engine must check it anyway. |
| **The engine looks for the rule** | 8 | Chosen. The check that the method would need is already the search. |

Only the last was built. A rule says that the message is some field of the encoded value, or such a float divided by the out-degree. That covers PageRank in Rust and in Python,
personalised PageRank, `checksum`, and strict `sssp`. A rule is accepted only if it gives every message of a partition bit for bit, and a wrong one fails within the first 64 vertices.
The inboxes are left out only if all partitions have a rule and no vertex has sent in another way. Weighted PageRank divides by another field, and keeps its inbox.

**Sending again.** The first design gave `restore` the mesh. But a restore from the store holds a permit, and a member that waits for peers while it holds one could
wait for ever. So `restore` only regenerates the messages, and the next step sends them first. The snapshot's totals count them as sent and not yet received, so nothing is counted
twice, and the number that is sent again must be the same. They are rounded under their own superstep's number, so they spend no more of the error's budget.

**Other savings.** Flags that are all alike take one byte. A value that repeats the one before takes one bit, which serves the labels of a large component and distances that are still infinite. [Compressed blocks](incremental-checkpoints.md) have since replaced that bit.
An inbox that is saved has only the vertices with messages. The last checkpoint has only values.

**Figures,** on `web24` with 16.8 million vertices, on a busy machine:

| | Before | After |
|---|--:|--:|
| A checkpoint of PageRank, bytes a vertex | 16.3 | 8.0 |
| The check and the search for repeats, ns of processor time a vertex | | 9 to 11 |

A restore costs one more exchange, which is less than a superstep. Without faults, on a quiet machine with the store in memory, the main job took a median of 5.95 s against 5.89 s in five runs each,
which is within their range. There a byte is nearly free, so the gain shows only on a network or a real store.

**A wrong guess** was that the check would be free. Encoding one vertex at a time took 18 ns a vertex, which is why it works on 64 at once. The main job above was timed before that change.

**The memory budget is unchanged.** Whether a rule holds is known only after each superstep, so there must still be room for two snapshots with their inboxes.
