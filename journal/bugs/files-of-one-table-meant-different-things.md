# One table added lengths to costs, or nanoseconds to microseconds

**Harm:** wrong answer. **Status:** fixed. **Found by:** testers of users' programs and of other tools' files.

**How it showed.** `sssp` summed `length` from one file and `cost` from another. A property of times was in nanoseconds in one file and microseconds in the next.

**Cause.** Two files agreed on a column if it had the same name or the same position, and units were not compared.

**Fix.** The listing keeps one `Schema` for a table, with its units. Numbers need the same name or a synonym, and the same unit. The unit of a duration is read from Arrow's schema in the footer.

**Test.** `two_names_are_one_column_only_if_they_mean_the_same`, `a_column_has_one_unit_in_all_files`.

**Cost.** A folder that does mean one quantity by two names needs `--columns` with positions.
