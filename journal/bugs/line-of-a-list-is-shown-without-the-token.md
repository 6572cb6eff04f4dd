# A line of a list of files was shown to readers without the token

**Harm:** leak. **Status:** fixed. **Found by:** a tester of the guards.

**How it showed.** A private file was given as `list:` through a link, and the reason had its first line.

**Cause.** The line was in the reason as a path, without quotation marks.

**Fix.** [Every complaint of the listing needs the token.](numbers-from-the-input-are-shown-without-the-token.md)

**Test.** `a_marker_in_any_cell_of_any_table_reaches_no_reader_without_the_token`.

**Cost.** None.
