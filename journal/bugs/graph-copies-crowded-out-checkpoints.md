# Copies of the graph could take the room of every later checkpoint on the peers

**Harm:** starting over. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes. It was found by reading the code. The graph is copied after the first checkpoint if the store is slow. A holder with little memory and scratch space kept as much of it as fitted, and then had no room for the second checkpoint. Any loss went back to the first, until the store had a newer one.

**Cause.** Copies of partitions and of states share one allowance, and those of partitions were never released. A recovery also copied both in one round, which counted only if all of it was kept.

**Fix.** A holder that cannot keep a state drops its copies of partitions, so the next checkpoint has their room. A recovery copies the states first, in a round of their own.

**Test.** `copies_of_the_graph_give_way_to_a_checkpoint_that_has_no_room`.

**Cost.** Partitions whose copies were dropped are read or built again after a loss. A recovery that has copies of the graph takes two more rounds.

**The tests today.** `copies_of_the_graph_give_way_to_a_checkpoint_that_has_no_room` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
