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

## The other built-in programs

`bench/peers --program` times them from text to Parquet on 16 cores, and fails unless the answers agree. These are seconds of the whole command at `9805997b`,
in three alternating runs on a quiet machine. The graphs have seed 7, on which nothing was tuned. The median time of computing is in brackets.

| Program | Graph | Lockstep | NetworKit 11.3 | SciPy 1.17 | Over the best peer | Aim |
|---|---|---|---|---|--:|---|
| `wcc` | `duplicates`, scale 26, scrambled | 1.86, 2.15, 1.93 (0.56) | 40.6, 53.7, 45.8 (23.8) | 22.8, 24.5, 25.6 (16.7) | 0.08 | 0.2, met |
| `scc` | `web22` | 1.83, 1.88, 1.92 (1.22) | 9.78, 9.58, 10.0 (2.80) | 6.77, 6.63, 6.67 (3.02) | 0.28 | 0.5, met |
| `kcore` | `web22` | 5.24, 5.10, 5.57 (4.47) | 7.76, 6.93, 7.03 (0.46) | | 0.75 | 0.5, **missed** |
| `triangles` | `web22` | 6.99, 6.89, 7.37 (6.01) | 10.0, 9.34, 9.91 (2.96) | | 0.71 | 0.5, **missed** |
| `lcc --undirected` | `web22` | 10.2, 10.4, 9.56 (8.44) | 8.87, 10.8, 9.18 (2.73) | | 1.11 | 0.5, **missed** |

The three misses have one cause: where NetworKit reads an array, they send [an addressed message](addressed-messages.md) along each edge. `lcc` needs `--undirected` to give
NetworKit's answer, which doubles its edges. Without that it took 7.1 s.

**An earlier comparison flattered us.** It gave NetworKit its edges through `addEdges`, which took 17 s on `web21` where a SciPy matrix takes 7, on a busy machine.

**GraphFrames 0.12.3** ran once, on `duplicates` of scale 24, while the machine's other cores were busy. It took 126 s and 36 GiB with its default algorithm, and Lockstep 2.1 s and 1.4 GiB.
Its randomised contraction is an option of the script, but has not been run to its end.

**`harmonic`** and webgraph-cli's HyperBall ran 12 times on cnr-2000, with 64 registers and 4 cores of an overloaded machine. The medians were 2.8 and 6.8 s, of which 1.9 and 5.3 were
computing, and the peaks 336 and 73 MiB. No larger graph was tried. Against exact searches to 48 random vertices, Lockstep's relative error was 2.8 to 16.2% by seed, and 7.7% over all seeds.
webgraph-cli's was 4.0% whatever its `--seed`, so that is a single draw. A counter's standard error is 13%.

**On real graphs,** `scc`, `kcore`, `triangles` and `lcc --undirected` gave igraph 1.0's answer at every vertex of cnr-2000, which has 100,977 strong components, a core of 83, and 20,977,629 triangles.
`kcore` and `triangles` also gave NetworkX's on the karate club and on Les Misérables.
