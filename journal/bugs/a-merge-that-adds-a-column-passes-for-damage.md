# A Delta merge that added a column passed for damage

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** After one `merge(merge_schema=True)` that added a column, the table was refused, since that commit "names fewer files than it counts". Release `eff07101` read it.

**Cause.** [The check for cut commits](a-delta-commit-that-is-cut-between-lines-loses-rows.md) took `num_target_files_added` for a count of files. deltalake also counts in it the lines that change the schema and the protocol.

**Fix.** Those lines count in a merge, and only there, so that they cannot stand in for a lost file of another commit.

**Test.** `test_a_merge_that_adds_a_column_seems_damaged_only_if_it_lacks_a_file`.

**Cost.** None.
