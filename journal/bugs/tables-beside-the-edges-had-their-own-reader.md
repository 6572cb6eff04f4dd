# Seeds in Parquet without an ending were refused

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** Hive's `000000_0` was read as edges, but not as `--seeds` or `--targets`.

**Cause.** Those tables had their own code for opening a file.

**Fix.** All tables are opened by the same code, so they may be compressed too. Text that begins with the id `PAR1` is no longer taken for Parquet.

**Test.** `every_table_is_read_by_its_content_and_not_by_its_name`.

**Cost.** None.
