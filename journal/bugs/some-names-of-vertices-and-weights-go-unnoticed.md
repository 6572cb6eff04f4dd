# A list of vertices, or a weight in the path, goes unnoticed under some names

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the last fixes.

**How it showed.** Without a header, `--input ny_road_nodes.csv` was read as edges beside `--input ny_road_edge_list.csv` or `ny_road_edges_1.csv`.
Edges in folders such as `travel_time_minute=5` or `duration_minute=5` all weighed 1, although `travel_time=5` is refused.

**Cause.** Both checks let a name pass unless they recognised the mistake in it. A file had to match its counterpart word for word, and a key had to have a listed word for a measure. So each word that the lists lacked gave a wrong answer.

**Fix.** The burden of proof is reversed. A name that speaks of vertices raises a doubt whatever its other words are, and only a header of edges settles it.
A key with several numbers may be the weight unless it is known to divide rows, so a word that the lists lack costs a refusal.
The first version of this rule looked only at a path's last telling name, and a tester found that `node_0.csv` then hid its folder `nodes/`. Now the whole path counts.
Vertices whose name says nothing of them are [a valid list of edges](input-with-a-second-reading-is-another-graph.md).

**Test.** `test_a_list_of_vertices_is_refused_beside_the_edges_of_its_name`, `test_a_measure_in_whole_numbers_may_be_the_weight`, `test_a_header_with_an_id_does_not_make_edges_of_vertices` and `test_a_unit_below_its_own_year_is_no_weight`.

**Cost.** Edges in a file such as `roads_to_new_nodes.csv` need a header, or `--columns` with `position:`, beside other inputs. A job that uses weights needs `--columns` on files without any in folders such as `trip_hour=5`.
