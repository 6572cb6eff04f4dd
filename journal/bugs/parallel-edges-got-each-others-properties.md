# Parallel edges got each other's properties

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** `zip(vertex.edges, vertex.edge_properties)` paired one edge's weight with the columns of another edge that had the same ends. Only the Rust reference said that it might.

**Cause.** Edges were sorted by target and weight, and rows of properties by target and columns.

**Fix.** If the program reads weights, each row carries its edge's weight until it has been sorted.

**Test.** `test_parallel_edges_are_listed_in_the_order_of_their_properties`.

**Cost.** Such a row takes 8 bytes more while it is loaded. That was not timed.
