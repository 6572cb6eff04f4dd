# A glob or a folder stood for other files than it named

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** An empty alternative matched nothing, `?` matched one byte, a final slash was ignored, brackets in
the working directory's name were a pattern, and a named pipe was left out.

**Cause.** The glob library's defaults differ from a shell's, the URL was cut at its first wildcard and lost its final
slash, and a listing passed over pipes.

**Fix.** Globs match by characters, allow empty alternatives and keep their final slash. The name of a folder that
exists is not a pattern. A pipe among the chosen files is refused.

**Test.** `a_glob_matches_what_it_would_in_a_shell`, `a_glob_keeps_its_final_slash_on_the_command_line` and
`a_named_pipe_among_the_files_is_refused`

**Cost.** In a bucket, each folder of a glob that has a wildcard takes one more request.
