# Delta and Iceberg tables were read by their files' names

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** A Delta table that was partitioned by its weight got weights of 1, and one with `src_id` was refused for an unrelated
partition. A weight that no file had was taken from another column. An Iceberg file with swapped names reversed its edges, `edge weight`
lost to `length`, and a renamed property came from the wrong column.

**Cause.** The engine chose columns in each file, whose names need not be the table's. Python guarded that with its own lists of names, and
with the schemas that the metadata still listed.

**Fix.** Python asks the engine to choose among the table's names, and hands that choice over. It checks those columns and the properties
against Delta's partitions, and against each Iceberg file's field ids or name mapping.

**Test.** In `test_snapshots.py`, among others `test_a_delta_tables_partitions_count_among_its_columns` and
`test_an_iceberg_file_is_read_by_its_field_ids`.

**Cost.** The client reads the footer of every Iceberg file, 32 at a time. A program in a `.py` file that is given a table is compiled twice.
