# A small Parquet file could take far more than a worker's memory

**Harm:** memory. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A page of zeros is unpacked whole, up to 2 GiB for each column and thread. A file for
`--initial` is decoded whole, and its rows take almost no bytes if they repeat.

**Cause.** Memory was admitted by the file's size, or not at all.

**Fix.** An executor [admits each large page, and reads initial values in batches](decoders-pass-the-memory-limit.md). It goes by the size in a page's
header, to which [a forged page](forged-parquet-page-passes-the-memory-limit.md) is held too.

**Test.** `a_small_file_that_unpacks_to_more_than_a_workers_memory_fails_its_job_within_that_memory`.

**Cost.** None.
