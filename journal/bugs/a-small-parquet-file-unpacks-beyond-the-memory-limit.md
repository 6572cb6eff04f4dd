# A small Parquet file could take far more than a worker's memory

**Harm:** memory. **Status:** fixed.

**How it showed.** Found during the fixes. A page of zeros is unpacked whole, up to 2 GiB for each column and thread. A file for
`--initial` is decoded whole, and its rows take almost no bytes if they repeat.

**Cause.** Memory was admitted by the file's size, or not at all.

**Fix.** An executor refuses a page of edges whose header declares more than its `--memory`. It admits a file of initial values by
the rows that its footer declares, and reads no more than those. Pages that are each below the limit, or that lie about their
size, are still unpacked by the library before anything can count them. They can end an executor, but no worker or coordinator.

**Test.** `a_small_file_that_unpacks_to_more_than_a_workers_memory_fails_its_job_within_that_memory`.

**Cost.** The footer of each Parquet file of initial values is read once more.
