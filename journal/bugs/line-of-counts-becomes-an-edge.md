# A first line with the numbers of vertices and edges became an edge

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The documents admitted it as something that Lockstep cannot notice.

**Cause.** Nothing compared that line with the rows below it.

**Fix.** The line is refused if no id in sight exceeds its first number, and its last is the number of rows or, in a
longer file, exceeds the first. At first that also refused ordinary lists: a path or a star that is listed backwards, and a
small graph whose first edge has its greatest ids. So the line is now an edge if the whole file has far fewer rows, or if
a longer file starts with two numbers that are adjacent or beyond 32 bits.

**Test.** `a_first_line_that_may_give_the_counts_is_refused` and
`a_first_edge_between_the_greatest_ids_is_not_taken_for_the_counts`

**Cost.** A first edge that fits in this way by chance needs `--no-header`.
