# `wcc --initial` refuses an empty Delta table and a prepared graph

**Harm:** a sound input fails. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** A Delta table without new pairs raised "the table has no rows", although an empty Arrow table keeps the earlier labels.
A prepared graph failed with "is a whole graph", although the manual says that any later job takes one.

**Cause.** `of` in `python/lockstep/snapshots.py` refused a snapshot without files, which is now read as any empty table is. `Listing::list` added labels only to plain files.

**Fix.** Labels are added to a prepared graph too. They may add strings, which changes the numbers of the others, so a graph of strings is then read as any list of strings is.

**Test.** `test_a_delta_table_without_pairs_keeps_the_earlier_labels` and `test_a_prepared_graph_takes_earlier_labels_as_its_edges_do`.

**Cost.** Each split of such a job reads all of the graph's strings, so it can load more slowly than from the original edges.
