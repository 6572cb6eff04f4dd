# Weights of seeds and initial values that are only in the path are lost, and so is a column with an escaped name

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** Spark wrote seeds with `partitionBy("weight")`, and PageRank weighed them all alike. The output of `wcc --sizes` was partitioned by
`value` and given as `--initial`. The sizes became the labels, so components of equal size were merged. Edges that Arrow had partitioned
into `Edge%20Weight=7/` all weighed 1. Each job was done.

**Cause.** `check` in `crates/formats/src/listing/checks/partitions.rs` looks only for the id of a table, and does not decode a folder's name.

**Test.** The three tests with `partitioned_by` in their names, in `test_known_connectors.py`.
