# Changing the graph at a barrier

This is a design. **Nothing of it is built.** Louvain, Borůvka and coarsening need it. On the unchanged graph, every sweep of Louvain's later levels would still send two addressed messages for each original edge.

## What a program sees

- A vertex calls `contract_into(id)`, or `remove()`, or `add_edge(target, weight)`.
- The program may define `keeps_edge(source_value, target_value, weight)`, and a fold for the weights of parallel edges.
- The master step calls `derive()`. The next superstep runs on the new graph, with all its vertices awake and with their values. No message may be in flight.
- The master step's `unwind()` returns to the graph before, where each vertex finds its representative's value as its `response`. The job's end unwinds all levels.

Harness and uncompiled run do the same on maps. Changes take effect only at `derive`, since a plan costs 2 s at full size.

## Deriving

1. Each vertex sends its representative, and its value if there is a `keeps_edge`, to its mirrors ([in-edges](in-edges.md)).
2. Each worker passes over its own blocks, maps both ends, filters, and folds parallel edges within a block. With the added edges, the result goes to spools.
3. Those spools take the place of the input in the survey, the shuffle and the build. New cuts are needed: least ids as representatives would put most edges in the first partition, and contraction makes new hubs.
   The builder folds the parallel edges that are left.
4. Representatives' values go to their new owners. The old level's ids, values and representatives are written as a checkpoint segment, and its plan and state are dropped.
   Its partitions are pages that nothing reads, so they go to scratch first.

## Recovery

A position becomes a level and a superstep, and partitions and surveys are named by level. `derive` takes a checkpoint first, which is kept for as long as any later level lives.
A level is a function of the level before and that checkpoint, so a lost partition is derived again, just as one of level 0 is built again from the input. Once the level is saved like any graph, that is no longer needed.
Folds of weights must have a fixed order for this, or else the whole level is derived again.

Keeping the derived edges inside the ordinary checkpoint was considered, since it needs no change to the coordinator. It would write all of them at every checkpoint, and keep the old cuts.

## Order of work

1. Levels in the executor's state machine, the catalogue of kept files and the simulator, with a `derive` that changes nothing.
2. Contraction and unwinding in Rust, with admission of memory for each level. A level that does not fit pauses the job, as a load does.
3. Dropping and adding edges, and Python.
4. `louvain`.
