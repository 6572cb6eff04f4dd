# A first line with the numbers of vertices and edges became an edge

**Harm:** wrong answer. **Status:** fixed.

**How it showed.** Found during the fixes. The documents admitted it as something that Lockstep cannot notice.

**Cause.** Nothing compared that line with the rows below it.

**Fix.** The line is refused if no id in sight exceeds its first number, and its last is the number of rows or, in a
longer file, exceeds the first.

**Test.** `a_first_line_that_may_give_the_counts_is_refused`

**Cost.** A first edge that fits in this way by chance needs `--no-header`.
