# An Iceberg filter took the null partition

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** A scan of `kind != 'spam'` gave the job the rows whose `kind` is null, which the scan does not have.

**Cause.** PyIceberg's residual compares null and NaN as Python does, and its reader then filters the rows again. Lockstep trusted the
residual.

**Fix.** For a file with such a partition value, PyIceberg's reader counts the rows that pass. The file is taken, left out or refused by
that count.

**Test.** `test_an_iceberg_scan_has_the_files_of_its_rows_although_a_partition_is_null`.

**Cost.** The client reads the filter's columns of those files.
