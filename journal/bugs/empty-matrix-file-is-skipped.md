# An empty `.gr` or `.mtx` file beside a whole one was skipped

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The job was done on the other file's edges.

**Cause.** An empty file has no split, and only the names of compressed and Parquet files showed that it should have
content.

**Fix.** The listing refuses it as truncated.

**Test.** `an_empty_file_beside_a_whole_one_counts_as_truncated`

**Cost.** None.
