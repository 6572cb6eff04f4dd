# An Iceberg filter on a partition of floats took other files than the library reads

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients, as a lead.

**How it showed.** A scan for `share != 0.1` gave the edges whose share is 0.1 too.

**Cause.** A file was taken whole if PyIceberg's residual said so, but that disagrees with the library's own reader about floats.

**Fix.** The reader judges such files, as it does those of a null partition.

**Test.** `test_a_filter_on_a_partition_of_floats_takes_the_rows_that_the_library_reads`.

**Cost.** The client reads the filtered column of those files.
