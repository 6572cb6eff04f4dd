# A partition by `column0` shifted the other columns

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** Each edge of DuckDB's partitioned output led from its target to its weight.

**Cause.** Only well-known names in a path were checked.

**Fix.** A numbered name counts too, in a path and in pandas' metadata, unless the file's names settle its columns. Other names are [still open](parts-without-a-header-hide-what-they-mean.md).

**Test.** `a_numbered_column_that_is_only_in_the_path_or_the_metadata_is_refused`.

**Cost.** None.
