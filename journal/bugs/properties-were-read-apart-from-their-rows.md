# Properties in text landed on other edges

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** After a row that was commented out, every edge got the target of the row above. With `--columns 1,2`, a file whose header had the names the other way round gave its properties to the reversed edges.

**Cause.** Each column was read in a pass of its own, by the first file's names, and the passes disagreed on what a comment is.

**Fix.** One pass reads a line's ids and properties, with the grammar that reads the edges.

**Test.** `a_comment_among_rows_shifts_no_property`, `properties_go_by_each_files_own_header`.

**Cost.** None.
