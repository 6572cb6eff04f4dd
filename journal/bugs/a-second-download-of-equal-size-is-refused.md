# Two downloads of one size are taken for copies

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes to input.

**How it showed.** `export.csv` and `export (1).csv` held different pairs of UUIDs, and were refused. No release had this.

**Cause.** Only names and sizes were compared, and rows of a fixed width give equal sizes.

**Fix.** The start and the end of the two files must be equal too.

**Test.** `a_file_managers_copy_is_refused_beside_its_original`.

**Cost.** Four short reads for each such pair.
