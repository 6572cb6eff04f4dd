# Skipped seeds were shown to readers without the token

**Harm:** leak. **Status:** fixed. **Found by:** a tester of the guards.

**How it showed.** `missing_seeds.examples` of a done job was public.

**Cause.** The public status was the whole one less a list of fields, so a new field was public.

**Fix.** The public status and history are built by naming every field.

**Test.** `a_marker_in_any_cell_of_any_table_reaches_no_reader_without_the_token`.

**Cost.** None.
