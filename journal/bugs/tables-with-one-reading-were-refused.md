# Tables with only one reading were refused

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of public data.

**How it showed.** Transfers under `from_account,to_account` and flow logs under `src_idx,dst_idx` needed `--columns`, and so did `u,v` for `wcc`. No option read the `12.0` that pandas writes after a join with gaps. Parquet's strings needed `--ids string`.
With string ids, a refused `--initial` was told to pass `--vertex-column`, which is a usage error there.

**Cause.** Only six words could stand beside `src` or `to`, the choice of columns did not know the program, and a point was allowed only before an exponent. The advice had no case for initial values.

**Fix.** [The rules](../../crates/formats/README.md#columns) now read these. Each was widened only as far as it has one meaning: `employee,from_date,to_date`, a dictionary of two vertices' neighbours, `friend,since` below `user=7/` and the id `12.000` are still refused.
The client asks an inspector for the ids that the edges declare once the listing has refused them as numbers. Asking before each job would cost a second listing, and ten more seconds on a disk that hangs.

**Test.** Those in `crates/formats/tests/formats/one_reading.rs`, `test_parquet_and_a_prepared_graph_say_that_their_ids_are_strings` and `test_two_columns_of_any_names_are_edges_only_where_direction_does_not_matter`.

**Cost.** A table of two columns that holds something else, such as `person,age`, is read if it is the only input of `wcc`.
