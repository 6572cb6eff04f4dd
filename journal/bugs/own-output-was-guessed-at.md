# A job's own output lost a row, or was refused, as `--initial`

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A part of `wcc`'s output began with the vertex `node`. The next job took that row for a header, and the vertex was gone. Parts with a quoted id, or that began with `# 1` or a URL with a semicolon, were refused.

**Cause.** Each part's dialect and header were guessed from its own first line, like any file's.

**Fix.** The listing decides once for a table whether a job has written it, [by its receipt](a-header-passes-for-the-first-row-of-an-output.md). Each line is then a row in the writer's dialect. The writer quotes an id that begins with a byte order mark.

**Test.** `a_random_table_is_one_graph_however_it_is_stored_and_so_are_its_outputs` feeds outputs back as every table.

**Cost.** An id with a line break or a zero byte is still refused in text, and needs Parquet.
