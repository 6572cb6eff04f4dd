# Changing the graph at a barrier

**Problem.** Louvain, Borůvka and coarsening need a graph that shrinks. On the unchanged graph, every later level would still pass over all of the input's edges.
[The manual](../docs/programs.md#changing-the-graph) has the model, and `engine/change` the mechanism.

Only the options in bold were built. The others were rejected by reasoning.

## Where the changed graph lives

| Option | Verdict |
|---|---|
| Levels that the coordinator knows. A lost partition is derived again from the level before, and from a checkpoint that is kept for each level | This was the first design. It changes positions, the catalogue of files, retention, the executor's state machine and the simulator. A recovery would replay every change |
| A mask over the old edges | It cannot add or contract, and the work does not shrink |
| **The changed graph is state.** It has new cuts but the same partitions and owners, and goes into the ordinary checkpoint | The coordinator and the state machines did not change, and moves, fragments and the store work as they are |

The price is that every checkpoint writes the whole changed graph again. Young's formula spaces them out accordingly. That suits a graph that shrinks, and is poor for one that loses a few edges.
A recovery also still loads and plans the input's lost partitions, although it needs only their vertices.

## The model

| Question | Choice | Why |
|---|---|---|
| When do changes apply? | **At the barrier of their superstep,** as in Pregel, and not when the master step asks | No pending change is ever in a checkpoint |
| What of messages in flight? | **They follow their targets** into the new graph | Forbidding them was simpler. But a message to oneself is how a group adds up its members, so no second kind of merge is needed |
| `contract_into(label)`, or pairs? | **Pairs,** whose components are found by [the code of `wcc`](components.md#contraction) | Labels leave chains and cycles to the user. With pairs, a round of Borůvka is one superstep, and Louvain's communities are connected by construction |
| A stack of graphs to return to? | **No.** `expand` maps results back once, at the end | No earlier graph is kept. So multilevel refinement cannot be written |

## What was seen to hold

| Claim | Evidence |
|---|---|
| Edges are dropped and added, vertices contracted and removed, and results mapped back | `every_kind_of_change_matches_the_harness`, with split hubs, relays, no combiner, and all pages on scratch |
| Python, compiled and not, with negative and string ids | `python/tests/test_changes.py`, which also holds Borůvka to NetworkX |
| The usual recovery | `other_members_resume_after_every_superstep`, and `recovery/changes.rs`: a loss before, during and after a change and while writing, every process restarted with and without disks, and a move |
| Work follows what is left | Louvain's graph on `web20` went from 33 million edges to 1.8 million in its first change. A test holds the last superstep's work to a tenth of the first's |
| Memory follows what is left | The old plan, state and indexes are freed, and each graph is admitted anew. The input's ids and strings stay in memory, and its edges stay in pages that give way first. The fall was not measured |

## Next steps

1. Let an attempt that resumes in a changed graph plan from vertex lists, as one that only writes does. The input's edges could then be dropped at the first change.
2. Pages and spools now make way for checkpoints that hold the changed graph, and a refusal's advice counts it at the input's size. No stage insists on that room, because the job would
   then fail midway, where it now goes on with fewer checkpoints. Only a unit test covers this. Writing the graph once for each change would need far less room.
3. A change's time counts in the job's, but in no superstep's on the job page, and its bytes are not in `network_bytes`.
4. The targets of one partition's added and removed edges are in memory while it is rewritten, at about 24 bytes each, and admission does not count them.
5. Add the frames of `mirrors.rs` and the pieces of `change/saved.rs` to the fuzz targets.
