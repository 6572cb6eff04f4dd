# A title above a table of vertices was blamed on pandas' index

**Harm:** misleading advice. **Status:** fixed. **Found by:** a developer who tried files as spreadsheets save them.

**How it showed.** `Staff,` above `id,name` was refused with the advice to name the index.

**Cause.** Only the refusal of the columns' names looked for a header further down.

**Fix.** Both refusals do.

**Test.** `a_title_above_the_vertices_is_not_blamed_on_an_index`.

**Cost.** None.
