# 150,000 sources raised a bare `OSError` in Python

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** It was suspected from the code. Each source is a word of the command line, whose size the kernel limits.

**Cause.** The error from starting the command was not translated.

**Fix.** It is a `UsageError` that says what to change, and so is an option that holds a NUL.

**Test.** `test_more_sources_than_a_command_line_holds_are_refused`.

**Cost.** None.
