# Searches were charged for lists that no vertex had

**Harm:** a job that had fitted was refused. **Status:** fixed, and never released. **Found by:** a tester of the fix for [growing values](memory-that-is-not-foreseen.md).

**How it showed.** `bfs --each-source --max-distance 3` with 30 rows, on a grid of 2.25 million vertices, had run within 260 MB, and now asked for 973 MiB.
`sssp --nearest` with one heavy edge was refused within 300 MB. With over 512 sources, the output was made for one vertex at a time.

**Cause.** Before each superstep, the executor reserved the most that it could add, and room to save that. A superstep that settles can reach every vertex.
Batches of output likewise assumed a row for each source at each vertex.

**Fix.** A list calls `reserve_memory` when it grows, and each thread asks the executor once for every 256 KiB. A refusal cuts the superstep short.
Room for saving is made afterwards, for what the values really own. Batches are cut by the rows that each value has. With `--max-distance`, a refusal while loading no longer advises a list for each vertex. The two jobs now finish within those limits, in 187 and 210 MiB with a development build.

**Test.** `short_searches_from_each_source_take_no_memory_for_the_vertices_that_they_do_not_reach` and `rows_that_outgrow_the_limit_within_one_superstep_are_refused_before_they_pass_it`.

**Cost.** A thread reads the process's size once for every 256 KiB that it allocates for lists.
