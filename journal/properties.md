# Properties of vertices and edges

A vertex had one initial number and an edge one weight, so 64 features took 64 jobs.

Only the last option was built.

| Option | Verdict |
|---|---|
| More columns in the layout | Chunks, spools, the shuffle, blocks, tiles and the prepared format would all get a width, on PageRank's path. It is the only option with which `along_edge` could read them |
| One load for each column, as weights | A float loses a time in nanoseconds, and duplicate edges could not be matched up |
| **Rows in pages beside the layout, read in each attempt** | No stored format changes, and other jobs pay nothing. Memory is bounded, since rows go through the sorter and the pager |

The price is that each recovery reads the columns again, and needs the files. Checkpoints hold a hash of all rows, so a file that has changed fails the job.
Rows go to their vertices by id, so such a job is not renumbered. With string ids each split is read twice: once for its strings, and once for its rows.

Seconds of the whole job from Parquet, on 4 workers of 2 threads. These are single runs on a busy machine, checked against NumPy. The large graph has a million vertices and 17 million edges.

| Program reads | 1,024 edges | Large | Large, with `--memory 160MiB` (peak) |
|---|--:|--:|--:|
| Nothing | 0.22 | 1.6 | 1.7 (97 MiB) |
| Two columns of the edges | 0.27 | 4.6 | 6.3 (98 MiB) |
| 64 features of the vertices | 0.23 | 3.5 | 4.2 (97 MiB) |

## Next steps

1. Save the pages with their partition, so that a recovery reads no input and a prepared graph can have properties.
2. Sort rows of a fixed width in place. Each is now a `Vec`.
3. Read all columns of text in one pass, and read compressed text. Each column now takes a pass.
4. Let a program that settles read properties.
