# Parquet files that were joined were read as if there were only one

**Harm:** wrong answer. **Status:** fixed.

**How it showed.** Found during the fixes. After `cat a.parquet b.parquet > all.parquet`, which is also what `hadoop fs -getmerge` does, a job ended with exit 0
and the edges of `a.parquet` alone, if the two had pages of the same sizes. If the last of the files had no rows, none were read.

**Cause.** A reader sees only the last footer. Its offsets count from the start of its own file, so they led to the first file's pages.

**Fix.** The last file must start about as many bytes in as its footer leaves undescribed. If the end of one file meets the start of another in the 64 KiB
before that place, the file is refused. Undescribed bytes alone are no reason to refuse, since several writers leave some.

**Test.** `files_that_were_joined_are_refused_and_not_read_as_one_of_them`, with files from pyarrow, Polars and DuckDB.

**Cost.** One more read of 64 KiB for a file with more than 8 KiB that its footer does not describe. None for others.
