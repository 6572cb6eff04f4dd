# A list of vertices, or a weight in the path, goes unnoticed under some names

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the last fixes.

**How it showed.** Without a header, `--input ny_road_nodes.csv` was read as edges beside `--input ny_road_edge_list.csv` or `ny_road_edges_1.csv`.
Edges in folders such as `travel_time_minute=5` or `duration_minute=5` all weighed 1, although `travel_time=5` is refused.

**Cause.** Both checks let a name pass unless they recognised the mistake in it. A file had to match its counterpart word for word, and a key had to have a listed word for a measure. So each word that the lists lacked gave a wrong answer.

**Fix.** These cases are refused. A file lists vertices if the head of its name says so, or if its path goes on with vertices where another goes on with edges. A unit that follows a word for a span is that of a measure.
A measure under another word, such as `layover_minute=5` or `batch_size=5`, is still lost, since nothing but the meaning of its words tells it from `pickup_minute=5` or `time_slot=5`.
Vertices whose name says nothing of them are [a valid list of edges](input-with-a-second-reading-is-another-graph.md).

Commit `e0e9e337` reversed the burden of proof, and a tester showed that to be worse. It refused `iso_week=5` and `node1/edges.csv`. It also read `NodeList.csv` as edges, and `nodes.csv` beside `roads_between_nodes.csv`, where every file was in doubt.
So the earlier rules are back, and each new sign is judged on its own. Keys such as `weekday`, `category` and `store_id`, which release `eff07101` read, are read again.

No rule about the data can do better. pyarrow writes the same bytes below `layover_minute=5` and `pickup_minute=5`, with the same values in the folders' names. To refuse every numeric key would refuse `day=1/`, which the manual of `eff07101` promises to read.
Likewise `1,40,73` above `2,41,74` is both two vertices with their coordinates and two weighted edges. That no first id repeats is no sign, since that holds for every list of parents or of nearest neighbours.

**Test.** `test_a_list_of_vertices_is_refused_beside_the_edges_of_its_name`, `test_edges_without_a_header_may_be_named_after_nodes`, `test_a_measure_in_whole_numbers_may_be_the_weight` and `test_a_key_that_divides_flights_or_prices_is_no_weight`. `test_a_weight_in_the_path_is_not_lost_for_its_unit` and `test_a_list_of_vertices_is_not_read_as_edges_for_its_name` are expected to fail.

**Cost.** Beside other inputs, edges in a file such as `all_new_nodes.csv` need a header, or `--columns` with `position:`.
