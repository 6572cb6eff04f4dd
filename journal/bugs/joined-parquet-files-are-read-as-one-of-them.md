# Parquet files that were joined were read as if there were only one

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. After `cat a.parquet b.parquet > all.parquet`, which is also what `hadoop fs -getmerge` does, a job ended with exit 0
and the edges of `a.parquet` alone, if the two had pages of the same sizes. If the last of the files had no rows, none were read.

**Cause.** A reader sees only the last footer. Its offsets count from the start of its own file, so they led to the first file's pages.

**Fix.** The last file must start about as many bytes in as its footer leaves undescribed. If the end of one file meets the start of another anywhere
before that place, or before the first page, the file is refused. Undescribed bytes alone are no reason to refuse, since several writers leave some.
The first fix looked at only 64 KiB, which missed a last file with a larger gap. It also missed offsets that count from the start of the whole, as fastparquet's
do in a file that was opened for appending; then only the last file's rows were read.

**Test.** `files_that_were_joined_are_refused_and_not_read_as_one_of_them`, with files from pyarrow, Polars and DuckDB, and
`joined_files_are_refused_whatever_their_gaps_and_wherever_their_offsets_count_from`.

**Cost.** Opening a file with more than 8 KiB that its footer does not describe reads as many bytes more. None for others.
