# The programs and the model, tried as a new user would

**Problem.** Searches, seeds, in-edges, arrays, changes of the graph and five built-in programs were each tested by themselves. This page goes through all their aims, and says which hold.

**Method.** Each case ran once through the command on three workers, and once through Python on two. The graphs were `generate web` and `generate road` with seed 4242, on which nothing was tuned, at scales 10 and 18.
The two answers had to agree, a built-in program's had to pass `verify`, and most were compared with igraph, SciPy or NumPy too.
The seconds are those of the command and then of Python. They come from an overloaded machine, and include compiling a user's program. [Quiet times on larger graphs](built-in-programs.md#every-feature-from-the-command-and-from-python) are elsewhere.

## What was seen to hold

| Aim | Evidence, at both scales | Scale 10 | Scale 18 |
|---|---|---|---|
| String ids with `--initial` | PageRank of URLs, from its own earlier ranks | 1.2, 1.4 | 2.3, 1.6 |
| String ids with `prepare`, and in parameters | `bfs --source` on a graph that was prepared in either way; `--personalise`; a user's `VertexId` | 0.7, 0.5 | 1.2, 0.7 |
| String ids in errors and uncompiled runs | An unknown source is quoted as its URL. An uncompiled run of one edge took and gave strings | | |
| Weighted `--seeds`, some of which have left | Half of all URLs. Twelve missing ones fail the job, which names ten. With `--missing-seeds skip`, the report has them | 0.8, 0.6 | 2.4, 1.5 |
| `harmonic` | Twelve vertices were on average 11% and 17% from igraph's exact values. A counter's standard error is 13% | 0.7, 0.6 | 1.6, 1.3 |
| `--max-distance` | Exactly SciPy's distances within the limit, and no other rows | 0.8, 0.7 | 0.6, 0.4 |
| `--targets` | Exactly SciPy's 100 distances | 0.7, 0.6 | 0.5, 0.4 |
| `--nearest` | Exactly SciPy's, from 100 sources | 0.7, 0.6 | 0.9, 0.7 |
| `--each-source` | Exactly SciPy's table of 100 by 100 | 2.0, 0.7 | 13.0, 6.5 |
| A path as a list | Its edges add up to SciPy's distance, over 54 and 748 vertices | | |
| Counting, listing and sending along in-edges; lists, sets and dictionaries; a final aggregator of 256 numbers | One new program of 20 lines compiled at the first try, and gave NumPy's answers | 7.4, 4.8 | 14.4, 6.1 |
| Typed columns; arrays of 256 in values and messages, with `max`, written as lists | Another gave Polars' answer. It had at most 200,000 edges | 7.2, 3.9 | 9.6, 6.5 |
| Changing the graph | `spanning_forest.py` gave SciPy's weight | 6.7, 4.7 | 10.1, 5.0 |
| `--max-supersteps` | It fails the job, and names itself | | |
| `hits.py`, 32 lines with its comments | Within 1e-16 of NumPy | 8.0, 3.7 | 5.3, 5.6 |
| `random_walks.py`, 36 lines | Every step follows an edge or stays at a dead end. Two and three workers gave the same walks | 10.0, 3.4 | 8.7, 6.9 |
| `als.py` of rank 16, 35 lines | On random ratings, the one user that was checked is within 1e-13 of NumPy | 8.2, 5.4 | 9.3, 9.2 |
| `average_features.py`, 28 lines | Within 1e-14 of NumPy | 7.3, 4.0 | 10.4, 7.4 |
| `scc` | Exactly igraph's | 0.7, 0.3 | 1.7, 1.6 |
| `kcore` | Exactly igraph's | 0.6, 0.3 | 4.3, 4.0 |
| `triangles` | Exactly igraph's | 0.5, 0.4 | 4.2, 3.3 |
| `lcc --undirected` | igraph's, up to rounding | 0.4, 0.3 | 4.0, 4.0 |
| `louvain` | Modularities of 0.424 and 0.667, where igraph reached 0.430 and 0.643 | 0.8, 0.5 | 5.0, 3.8 |

No case failed. These aims rest on other evidence:

| Aim | Evidence |
|---|---|
| Millions of seeds | [Two million](built-in-programs.md#every-feature-from-the-command-and-from-python), as numbers and as strings |
| `harmonic` beside webgraph-cli; the built-in programs on real graphs | [cnr-2000, the karate club and Les Misérables](peers.md#the-other-built-in-programs) |
| Random numbers and arrays through a recovery | `arrays_and_random_numbers_are_the_same_after_a_worker_is_killed` |
| Every kind of change, with recovery, and work that follows what is left | [Its own table](changing-the-graph.md#what-was-seen-to-hold). The fall in memory was not measured |
| Tuples as Rust values; a program in a `%%time` cell | `engine/src/tests/properties.rs`; `test_a_function_in_a_timed_cell_is_compiled` |
| Options that take a name from users' own | The changelog lists them, and points to `--param` |
| `web24` within a memory limit, with a worker killed | [`scc`, `kcore` and `triangles`](in-edges.md), and [`louvain`](louvain.md#where-it-stands) |

Three of those four programs have changed since, so they ran again on smaller crawls. One of four workers was killed in a superstep, and each answer passed `verify`.

| Program | Graph | Killed in superstep | `--memory`, MiB | Peak |
|---|---|--:|--:|--:|
| `louvain`, before its rule was narrowed to large vertices | `web22` | 75 of 165 | 1,024 | 585 |
| `kcore` | `web22` | 200 of 627 | 300 | 156 |
| `triangles` | `web20` | 1 of 3 | 200 | 129 |

## What is missed

All times here are from 16 workers on a quiet machine.

| Aim | Measured | Why |
|---|---|---|
| `louvain` within 2% of NetworKit's modularity | [Met on large crawls](louvain.md#where-it-stands), 0 to 3% short on power-law graphs, and 6% short on one small crawl | NetworKit sweeps in the order of the ids, which reveals that crawl's communities. igraph is as short there |
| `louvain` in 0.5 of NetworKit's time | 0.89 on `web22`, and 0.94 on a power-law graph | Each round sends every worker nearly all views |
| `scc`, `kcore`, `triangles` and `lcc` in 0.5 | [0.19, 0.75, 0.71 and 1.11](peers.md#the-other-built-in-programs), at `9805997b`. `kcore` and `triangles` have not got quicker since | They send about two addressed messages for each edge, and `kcore` takes 600 supersteps. No function has a tenth of the samples, so only fewer messages would help |
| An isochrone in 0.1 of a whole query's time on `road24` | 0.37: 0.03 s to compute and 0.19 to write, against 0.40 and 0.19 | The final checkpoint saves every vertex. With `--checkpoint-every 0` it is 0.10 s, or 0.17. The rest includes superstep 0, which calls every vertex, and the commit |
| A table of 100 by 100 in 0.1 of SciPy's time | Not shown: 0.68 s a source, which is 0.16 of four times SciPy's 1.1 s on `road22`. On `road24` SciPy ran only on an overloaded machine, for 8.8 to 10.5 s of processor time | A search keeps only the workers along its frontier busy, and [several at once](searches.md#several-searches-at-once) gained nothing |
