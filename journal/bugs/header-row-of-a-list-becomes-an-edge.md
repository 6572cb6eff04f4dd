# The header that `csv.reader` gives became an edge

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. With `pagerank(csv.reader(file))`, "source" and "target" became vertices, which changed every rank. With the header `target,source` every edge was reversed too.

**Cause.** Rows without names were all taken for edges, and any word can be a string id.

**Fix.** Such rows are refused if the first has the well-known names of both a source and a target. The error says what to pass for either meaning.

**Test.** `test_what_could_mean_another_graph_is_refused_with_advice` and `test_a_first_row_may_have_one_well_known_name_or_else_needs_columns`.

**Cost.** A list whose first edge really is `("source", "target")` needs `columns=`. A header of other words cannot be told from an edge, and is still read as one. So is a header among `vertices=`.
