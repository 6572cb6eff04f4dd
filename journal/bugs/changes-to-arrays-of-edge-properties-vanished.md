# Changes to the arrays of edges' properties were lost

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A program kept `roads = vertex.edge_properties` and scaled each road's array in one loop. A second loop saw the input's
arrays.

**Cause.** Each turn of each loop read the edge again, whereas Python copies once for each read of the attribute.

**Fix.** If a program writes to such an array, a list of edges that it names or passes on is read into memory once. Assigning to an item of
what was only just read from the vertex is refused.

**Test.** `test_changes_to_the_arrays_of_edges_last_as_long_as_their_list`.

**Cost.** Such a program holds one vertex's properties in memory. Others still hold one edge at a time.
