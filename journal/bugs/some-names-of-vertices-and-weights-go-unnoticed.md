# A list of vertices, or a weight in the path, goes unnoticed under some names

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the last fixes.

**How it showed.** Without a header, `--input ny_road_nodes.csv` was read as edges beside `--input ny_road_edge_list.csv` or `ny_road_edges_1.csv`.
Edges in folders such as `travel_time_minute=5` or `duration_minute=5` all weighed 1, although `travel_time=5` is refused.

**Cause.** `subject` in `crates/formats/src/listing/checks/mixtures.rs` keeps a separate `list` and a part's number, so the two names do not match.
`divides` in `partitions.rs` goes by the last word that it knows, and so takes a unit for a time of day.

**Test.** Both tests in `python/tests/known_issues/test_known_names.py` are expected to fail.
