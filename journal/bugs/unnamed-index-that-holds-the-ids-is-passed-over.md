# Where pandas' unnamed index held the ids, another column was read as the vertices

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A frame of populations that was indexed by town, and written with `to_csv` or
`to_parquet`, gave its populations as `--vertices`. As `--initial`, the columns `rank` and `degree` gave the degrees as
ids. The same frames in memory were refused.

**Cause.** The readers left out an unnamed index whatever it held, and then took the column that remained.

**Fix.** If such an index does more than count the rows from 0, the id must have a well-known name or be chosen by an
option. An index that counts from 0 is what pandas writes beside any table, so it is still left out.

**Test.** `an_index_without_a_name_that_may_hold_the_ids_is_not_passed_over`

**Cost.** A filtered frame of vertices whose column has no well-known name needs `--vertex-column`.
