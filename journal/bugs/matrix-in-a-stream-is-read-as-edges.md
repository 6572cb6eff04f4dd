# A 3 x 3 adjacency matrix in a DuckDB relation or an Arrow reader was read as three edges

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Its columns were named "0", "1" and "2". The same matrix in an Arrow table was refused.

**Cause.** Only objects that know their length had their shape checked.

**Fix.** A stream with such names is read ahead until it has more rows than columns, and is checked if it ends before. A file is still always a list of rows, since any part of a larger list may have three.
No fix is possible for a Parquet file of 3 x 3 numbers, which has the same content as three weighted edges. [The page on input](../../docs/input.md#parquet) says how it is read.

**Test.** `test_a_stream_with_numbered_columns_is_refused_only_if_it_could_be_a_matrix`.

**Cost.** Such a stream needs `columns=` if it is square or has two rows.
