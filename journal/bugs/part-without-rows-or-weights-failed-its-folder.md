# A part without rows or without weights failed its folder

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** pandas' empty frame, the line `""`, was refused. So was a Parquet column of weights that has the type Null, or 16-bit floats.

**Cause.** The line passed for a header of one column, and those types were not known as numbers.

**Fix.** A part that is only a header agrees with any schema [that has names](header-in-a-file-of-its-own-is-ignored.md), and both types are read.

**Test.** `a_part_without_rows_or_without_weights_agrees_with_the_others`.

**Cost.** None.
