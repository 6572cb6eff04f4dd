# The retention never removes tables of seeds and targets

**Harm:** a user's data stays in the store. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** A Python client was killed after it had submitted a search. The retention removed its `edges.parquet`, and left `seeds.parquet` and `targets.parquet`.

**Cause.** `Owned::Client` in `crates/store/src/owned.rs` lacks those names. It also lacks the files in the folder that Spark writes for a table, which was not tried.

**Fix.** None yet.

**Test.** `test_the_retention_removes_all_tables_of_a_killed_client`, which is expected to fail.

**Cost.** None.
