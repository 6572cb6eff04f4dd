# The retention never removes tables of seeds and targets

**Harm:** a user's data stays in the store. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A Python client was killed after it had submitted a search. The retention removed its `edges.parquet`, and left `seeds.parquet` and `targets.parquet`.

**Cause.** `Owned::Client` in `crates/store/src/owned.rs` lacks those names. It also lacks the files in the folder that Spark writes for a table, which was not tried.

**Fix.** `Owned::Client` has all five tables, each as a file or as a folder of Spark's.

**Test.** `test_the_retention_removes_all_tables_of_a_killed_client` and `a_clients_table_may_be_a_folder_of_sparks`.

**Cost.** None.
