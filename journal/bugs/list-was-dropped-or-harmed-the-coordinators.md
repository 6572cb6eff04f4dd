# A list of files was dropped in silence, or harmed the coordinators

**Harm:** wrong answer, crash and hang. **Status:** fixed. **Found by:** a tester of the guards.

**How it showed.** A list from a pipe was ignored beside another input. A table of edges that was given as a list ended each coordinator that took over, and a list that never answered held up every job.

**Cause.** Clients and coordinators read a list in their own process, several times, whatever its kind and size.

**Fix.** Only the inspector opens a list or walks an input's folders. A list must be a regular file with 1 to 4,000,000 lines and at most 256 MiB. It may now begin with a byte order mark.

**Test.** `a_list_that_is_a_pipe_or_empty_or_too_long_is_refused_beside_another_input`.

**Cost.** A list from a pipe must be written to a file first.
