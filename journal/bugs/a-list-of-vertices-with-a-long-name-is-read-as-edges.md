# A list of vertices with a long name is read as edges

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the fixes to input.

**How it showed.** With `--input ny_road_edges.csv --input ny_road_nodes.csv`, coordinates became edges.

**Cause.** A file that the user names may hold edges whatever it is called, so only names of up to two words were refused.

**Fix.** A longer name is refused if it ends in `.v`, or differs from that of another input only in the words for vertices and edges.

**Test.** `test_a_list_of_vertices_is_refused_beside_the_edges_of_its_name`.

**Cost.** None.
