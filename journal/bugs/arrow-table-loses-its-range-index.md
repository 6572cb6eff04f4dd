# An Arrow table whose ids were an index that is a range gave another column as the vertices

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. `vertices=` was an Arrow table made from a frame with the ids 7, 8, 9 as its index. The only other column, `age`, was read as the ids.

**Cause.** pandas keeps such an index only in the schema's metadata. The client dropped that when it wrote the table, so the engine's rule for such files did not apply.

**Fix.** The metadata is written too, unless columns are chosen. The table is then refused as its file would be.

**Test.** `test_an_arrow_table_whose_ids_are_only_in_its_metadata_is_refused`.

**Cost.** None.
