# pandas' header became an edge if its numbered columns had been swapped

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. `frame[[1, 0, 2]].to_csv(path, index=False)` writes `1,0,2`, which was read as an edge.

**Cause.** Only numbers that count up from 0 were suspected.

**Fix.** The same numbers in any order are refused where they are out of place: above a row without an id of one digit, or above weights that are
all fractions. Above small ids, `1,0` is how an ordinary list begins.

**Test.** `what_pandas_writes_above_and_beside_unnamed_columns_is_refused`.

**Cost.** A list that does begin so, and goes on with large ids, needs `--no-header`.
