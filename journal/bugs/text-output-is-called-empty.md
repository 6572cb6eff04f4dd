# Python called a job's text output empty

**Harm:** misleading error. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** Reading the result of a job with `--output-format tsv` said that it had no rows, and advised running the job again.

**Cause.** A result counted only Parquet parts, and did not look at the job's format.

**Fix.** Reading text or a prepared graph is refused with the name of the format.

**Test.** `test_an_output_that_is_not_parquet_is_refused_by_its_format`.

**Cost.** None.
