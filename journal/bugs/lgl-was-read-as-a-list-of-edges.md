# igraph's LGL file was read as another graph

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** Each edge led from a neighbour to its weight.

**Cause.** The lines `# VERTEX` passed for comments.

**Fix.** The format is refused by its ending, or by its sections.

**Test.** `lgl_is_refused_but_numbered_sections_are_read`.

**Cost.** None.
