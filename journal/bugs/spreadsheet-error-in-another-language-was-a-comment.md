# A spreadsheet's `#NV` dropped its row

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** A row that began with `#NV` or `#N/D` was skipped as a comment, unless a number came next.

**Cause.** Only the English `#N/A` was known among errors that end in neither `!` nor `?`.

**Fix.** The other languages' words are known too.

**Test.** `a_spreadsheets_error_is_no_comment_in_any_language`.

**Cost.** None.
