# A first row was dropped if one of its cells looked like a column's name

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The vertex `ID` was lost even with `--vertex-column 1`, and so was the row `17,node`. `--columns 0,1`
dropped a first edge `0 1`. A first row of nulls, such as `NULL`, was dropped too.

**Cause.** A name in any cell made the line a header, before its numbers or the given positions were looked at.

**Fix.** A line that could be a row is a header only if nothing speaks against that, and is otherwise read as a row or
refused. `position:1` settles it for vertices and initial values. Bare numbers in an option never make a line a header.

**Test.** `a_first_row_that_resembles_a_header_is_not_dropped`

**Cost.** String vertices with a header and `--vertex-column 1` need the column's name instead.
