# A symmetric matrix that an earlier release prepared was doubled

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** With `--undirected`, its ranks differed from those of the file.

**Cause.** Format 4 does not note mirrored entries, and was taken to have none.

**Fix.** The graph's copy of its edges shows them: it lists its vertices, and each edge is followed by its reverse. Such a graph is refused as a new one is.

**Test.** `the_edges_of_an_earlier_format_show_a_symmetric_matrix`.

**Cost.** Listing such a graph reads a few megabytes. One that only looks so, such as a DIMACS road network, must be prepared again for `--undirected`.
