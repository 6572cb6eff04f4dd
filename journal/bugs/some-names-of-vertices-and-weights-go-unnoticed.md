# A list of vertices, or a weight in the path, goes unnoticed under some names

**Harm:** wrong answer. **Status:** fixed for weights, and a documented limit for vertices. **Found by:** a tester of the last fixes.

**How it showed.** Without a header, `--input ny_road_nodes.csv` was read as edges beside `--input ny_road_edge_list.csv` or `ny_road_edges_1.csv`.
Edges in folders such as `travel_time_minute=5` or `duration_minute=5` all weighed 1, although `travel_time=5` is refused.

**Cause.** Both checks let a name pass unless they recognised the mistake in it. A file had to match its counterpart word for word, and a key had to have a listed word for a measure. So each word that the lists lacked gave a wrong answer.

**Fix.** A key that takes several numbers is a column like any other, and the lists of words are gone. pyarrow writes the same bytes below `layover_minute=5` and `pickup_minute=5`, so both have two readings for a job that uses weights.
A job that uses none reads named columns as before. So does `prepare`, which records the doubt for later jobs.

A file lists vertices if the head of its name says so, or if its path goes on with vertices where another goes on with edges. Under any other name, `1,40,73` above `2,41,74` is [a valid list of edges](../../docs/input.md#what-lockstep-cannot-notice).
Commit `e0e9e337` reversed the burden of proof for the names of files, and a tester showed that to be worse. It refused `node1/edges.csv`, and read `nodes.csv` beside `roads_between_nodes.csv`, where every file was in doubt.

**Test.** `a_key_with_several_numbers_is_a_column_whatever_its_name`, `test_a_prepared_graph_keeps_the_doubt_about_its_weights`, `test_a_list_of_vertices_is_refused_beside_the_edges_of_its_name` and `a_valid_list_of_edges_is_read_whatever_its_writer_meant`.

**Cost.** Below `day=1/` and `day=2/`, files without a header need `--columns`, and so do files without a weight in a job that uses one. Beside other inputs, edges in a file such as `all_new_nodes.csv` need a header, or `--columns` with `position:`.
