# Weights of seeds and initial values that are only in the path are lost, and so is a column with an escaped name

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** Spark wrote seeds with `partitionBy("weight")`, and PageRank weighed them all alike. The output of `wcc --sizes` was partitioned by
`value` and given as `--initial`. The sizes became the labels, so components of equal size were merged. Edges that Arrow had partitioned
into `Edge%20Weight=7/` all weighed 1. Each job was done.

**Cause.** `check` in `crates/formats/src/listing/checks/partitions.rs` looks only for the id of a table, and does not decode a folder's name.

**Fix.** Names in a path are decoded. Where the files leave a role open, a key is refused if it has that role's name, or has several numbers and a name that does not merely divide rows, as `day` and `bucket` do.

**Test.** `a_column_in_the_path_is_refused_where_the_files_leave_its_role_open`.

**Cost.** Such a folder needs its columns chosen by an option, if the key is no part of the graph.
