# An input file that was replaced by a named pipe held its reader for ever

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A listed file was opened without `O_NONBLOCK`, so if a pipe had taken its name, the
executor waited for a writer.

**Cause.** The version of a file was compared only after it had been opened.

**Fix.** The file is opened without waiting, and the pipe then counts as a change.

**Test.** `a_file_that_has_become_a_pipe_has_changed_and_is_not_waited_for`.

**Cost.** None.
