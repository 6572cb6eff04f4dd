# Timing other engines fairly

A comparison is worth little if the other engine is held badly, so `bench/peers` uses each one's own PageRank
with the fastest ordinary set-up that we found. The results are in [runs-on-one-machine.md](runs-on-one-machine.md).

## Spark

GraphX comes with PyPI's `pyspark`, as does a Scala compiler, so one package is enough. GraphFrames was not tried.
Seconds on `web21` (34M edges), 8 cores of a busy machine, a heap of 19 GiB, one trial each:

| Setting | Load | Compute | Whole command |
|---|---|---|---|
| One partition a core | 12.0 | 20.1 | 40.5 |
| Three partitions a core | 9.6 | 21.3 | 39.2 |
| The same, with the heap at full size from the start (chosen) | 7.8 | 17.7 | 33.0 |

The first two are within noise of each other. `partitionBy` was not tried; it might pay on a graph without locality.

## NetworKit

Its `EdgeListReader` is serial and drops repeated edges, which would change the answer, and `GraphFromCoo` adds
edges one at a time. Both were ruled out by reading their source. `GraphFromCsr` takes whole arrays and keeps
repeats. On `web21` it is a third of the load (1.2 of 3.5 s, busy machine); Polars' reading is 0.4 s, and the rest
is numbering the vertices and building the matrix.

## Wrong guess

That `scores(asarray=True)` gives a NumPy array. It gives a memory view, which Polars copied one value at a time,
so our first measurement charged NetworKit 2.8 s for writing `web24`. With `numpy.asarray` it takes 0.16 s.
NetworKit was measured again, and the first trials are under `superseded` in the results file. Spark's were not
affected and were not repeated, which is why the table shows Lockstep at two commits.

## webgraph-cli

What it computes was read from the source of `webgraph-cli` 0.5.0 and `webgraph-algo` 0.7.0; [the differences](runs-on-one-machine.md#webgraph-cli) are with the results.

- It ranks the transpose. Swapping the columns for `from arcs` gives that in one sort, where `transform transpose` would be a second.
- After the same iterations its ranks are not Lockstep's: on cnr-2000, which has no repeated edges, a vertex differed by 11% after 20.
  So the check is of the limits, and of each timed run against the bound that the tool reports.
- Its ids are not renumbered. That would be work of ours on its behalf, and `--labels` does it through a hash table of strings on one
  thread. The price is 16M empty lists in each iteration on `cnr83`.
- Its phases come from the times in its log. Logging its memory costs it about 20 ms an iteration, which matters only on small graphs.
