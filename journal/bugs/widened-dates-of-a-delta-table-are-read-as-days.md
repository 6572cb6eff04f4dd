# A Delta column that was widened from dates to times was read in days

**Harm:** wrong answer. **Status:** fixed. **Found by:** a developer who read the adapter against Delta's protocol.

**How it showed.** It was found by reading. A property came in days if all files were older than the change, although the table has microseconds.

**Cause.** The protocol has readers convert old files to the wider type. The workers read each file in its own.

**Fix.** Such a table is refused if the job reads that column, with the way to read it through the library.

**Test.** `test_days_do_not_pass_for_the_times_to_which_their_column_was_widened`.

**Cost.** None.
