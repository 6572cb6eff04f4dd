# Rows and headers that start with `#` or `%` were passed over as comments

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Rows with a spreadsheet's `#NUM!` were dropped. The headers `#,follower,followee` and `# columns: dst
src` were ignored. A string id such as `% of votes` was lost if it came first in its file.

**Cause.** Only four error values were known, and a comment was looked at only if it had both well-known names and the
right number of words.

**Fix.** Error values are known by their form. A comment above the first row is refused if it suggests another order of
columns, or would be a row further down.

**Test.** `a_row_or_a_header_is_not_taken_for_a_comment`

**Cost.** Some prose needs `--columns`. With string ids and no header, a comment that has the cells of a row must be
removed.
