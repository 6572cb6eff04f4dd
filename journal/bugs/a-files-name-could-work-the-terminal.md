# A file's name could work the terminal

**Harm:** security. **Status:** fixed. **Found by:** a review of the code and the manual.

**How it showed.** `status` and `wait` printed the escape sequences in the name of a bad input file as they were.

**Cause.** Only the log's lines were filtered.

**Fix.** All text that the command writes, and every reason in a status, has its control characters escaped as JSON does. Tabs and line feeds stay.

**Test.** `no_command_passes_on_an_escape_sequence_from_a_files_name`.

**Cost.** A program's own colours show as escapes too.
