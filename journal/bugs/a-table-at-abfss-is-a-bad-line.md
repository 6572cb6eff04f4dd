# A Delta table at `abfss://` was a bad line, and one that gained its weights was told to drop them

**Harm:** a needless failure. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** The job failed with "edges.list has a bad line", which names a file that the user never made. Where older files lacked the weights, the message advised choosing among the other columns.

**Cause.** The package passed the table's own scheme to the engine, which knows only `az://` for Azure. The engine knows nothing of a table, so it could not advise reading it through its library.

**Fix.** Delta's and Iceberg's URLs go through one function that gives the engine's scheme, or refuses with the way through the library. The oldest and the newest file of a Delta table are checked for the columns that the job reads.

**Tests.** `test_files_in_a_bucket_are_named_as_the_engine_knows_them` and `test_a_weight_that_only_the_newer_files_of_a_delta_table_have_is_not_taken_for_1`.

**Cost.** A job that reads weights or properties of a Delta table reads two footers first.
