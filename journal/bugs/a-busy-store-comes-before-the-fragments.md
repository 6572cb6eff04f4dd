# Lost partitions were read from a busy store although their fragments were at hand

**Harm:** late recovery. **Status:** fixed. **Found by:** runs with hashed ids on 8 and on 32 machines, which also held the store.

**How it showed.** On 8 machines a recovery took 9.9 s, of which 5.7 went to reading 2.6 GB from the store with the cores 73% idle. On 32, the two slowest machines left by a move. The takers read for 20 s, until a request failed, and then for 11 s more.

**Cause.** Fragments were used only if the store lacked some lost partition, and all were dropped once it had the graph and a checkpoint. But the store is then still busy, and one that shares the workers' machines has a slow or dead server too.

**Fix.** `Task::ReadGraph` decodes first, and reads only what is left. The fragments of a graph whose spools took 256 MiB or more stay for as long as scratch has the room.

**Test.** `partitions_that_the_store_has_are_decoded_while_their_fragments_last` and `a_large_graph_is_decoded_even_once_it_is_saved_but_not_by_a_member_whose_partitions_were_wrong`.

**Cost.** About the graph's size on scratch until the job ends, and one more round before the store is read.
