# A shallow clone of a Delta table fails for a file that does not exist

**Harm:** a sound input fails. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** A table from Spark's `SHALLOW CLONE` failed its job, which looked for `clone/file:/original/part-….parquet`. The library's `QueryBuilder` reads it.

**Cause.** The log of a clone has absolute paths, before which `file_uris()` puts the table's own. `_of_delta` in `python/lockstep/snapshots.py` passes those on.

**Test.** `test_a_shallow_clone_of_a_delta_table_is_read_or_refused_by_its_feature`.
