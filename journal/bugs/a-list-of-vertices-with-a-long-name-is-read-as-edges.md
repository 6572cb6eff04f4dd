# A list of vertices whose name has three words is read as edges

**Harm:** a wrong answer after a user's mistake. **Status:** open. **Found by:** a tester of the fixes to the readers of inputs.

**How it showed.** Given `ny_road_edges.csv` and `ny_road_nodes.csv` by name, and without headers, a job took the latitudes for vertices. `road_nodes.csv` is refused. The last release read such a file too.

**Cause.** `crates/formats/src/listing/checks/mixtures.rs` judges a file that is given by name only if that has at most two words, so that `roads_to_new_nodes.csv` passes. It does not notice that the other file differs only in its last word.

**Test.** `test_a_list_of_vertices_is_refused_beside_the_edges_of_the_same_name` is expected to fail.
