# String vertices in a `.csv` with tabs or semicolons were read as whole lines

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. Without a header, the row `a.org<TAB>7` of `--vertices v.csv` became one id, even with `--vertex-column 1`. So did
`a.org;7`, and `a.org,7` in `V.CSV`.

**Cause.** A list of string vertices in a `.csv` was always split at commas, whatever its first line had. Only three spellings of the name counted as `.csv`.

**Fix.** A tab decides as it does for edges, also after a space in the first cell. A semicolon in most rows could be a delimiter or part of the ids, so
it is refused unless the first id is quoted or there is a header. The name may be in any case, and have any ending of gzip or zstd.

The first fix failed, as a tester of the fix found. One row without a semicolon, such as a footer, turned the refusal off, and the rows were then split at
commas even if they had tabs. Now the majority decides, and then the first tab or comma. Below a first row of one cell, an unquoted tab is refused in any row.

**Test.** `string_vertices_in_a_csv_are_split_at_its_delimiter_or_refused`.
`one_odd_row_does_not_leave_the_string_vertices_of_a_csv_unsplit` covers what the first fix missed.

**Cost.** A `.csv` whose first id and most of the next thousand hold a semicolon needs quotes or a header.
