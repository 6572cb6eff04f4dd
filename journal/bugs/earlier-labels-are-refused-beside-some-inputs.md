# `wcc --initial` refuses an empty Delta table and a prepared graph

**Harm:** a sound input fails. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** A Delta table without new pairs raised "the table has no rows", although an empty Arrow table keeps the earlier labels.
A prepared graph failed with "is a whole graph", although the manual says that any later job takes one.

**Cause.** `of` in `python/lockstep/snapshots.py` refused a snapshot without files, which is now read as any empty table is. `Listing::list` added labels only to plain files. It now adds them to a prepared graph of numbers too, but the strings of a prepared graph are numbered already.

**Test.** `test_a_delta_table_without_pairs_keeps_the_earlier_labels` and `test_a_prepared_graph_takes_earlier_labels_as_its_edges_do`.
