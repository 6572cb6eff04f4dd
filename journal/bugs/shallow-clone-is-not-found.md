# A shallow clone of a Delta table failed for a file that does not exist

**Harm:** a sound input fails. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** A table from Spark's `SHALLOW CLONE` failed its job, which looked for `clone/file:/original/part-….parquet`. The library's `QueryBuilder` reads it.

**Cause.** The log of a clone has absolute paths, before which `file_uris()` puts the table's own. `_of_delta` in `python/lockstep/snapshots.py` passed those on.

**Fix.** The log's own paths are resolved as URIs.

**Test.** `test_a_shallow_clone_of_a_delta_table_is_read_from_the_originals_files`.

**Cost.** None.
