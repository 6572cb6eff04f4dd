# The public status named a file of a list

**Harm:** a leak. **Status:** fixed. **Found by:** a tester of the fixes to leaks.

**How it showed.** Without the token, `reading.columns` had the name of the first input file, which may be a line of a `list:`.

**Cause.** That field had been declared public.

**Fix.** It is empty for such readers.

**Test.** `a_marker_in_any_cell_of_any_table_reaches_no_reader_without_the_token`.

**Cost.** None.
