# An empty string in a Parquet column of ids became a vertex

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** All rows that lacked an id were joined through that vertex, although the same rows as CSV were
refused.

**Cause.** The decoder checked only that an id is UTF-8.

**Fix.** An empty id is an error that names its row.

**Test.** `an_empty_string_in_parquet_is_no_id`

**Cost.** None.
