# String vertices in a `.csv` with tabs or semicolons were read as whole lines

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. Without a header, the row `a.org<TAB>7` of `--vertices v.csv` became one id, even with `--vertex-column 1`. So did
`a.org;7`, and `a.org,7` in `V.CSV`.

**Cause.** A list of string vertices in a `.csv` was always split at commas, whatever its first line had. Only three spellings of the name counted as `.csv`.

**Fix.** A tab decides as it does for edges, also after a space in the first cell. A semicolon in every row could be a delimiter or part of the ids, so
it is refused unless the first id is quoted or there is a header. The name may be in any case, and have any ending of gzip or zstd.

**Test.** `string_vertices_in_a_csv_are_split_at_its_delimiter_or_refused`.

**Cost.** A `.csv` whose first thousand ids all hold a semicolon needs quotes or a header.
