# A table of vertices with only a property made ids of its values

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** `vertices=` had only the column `age`, with the ids in pandas' default index. Each age became a vertex.

**Cause.** The only column of such a table holds the ids, whatever its name.

**Fix.** It is refused if the program reads it as a property, unless it is named or chosen as the id.

**Test.** `test_a_property_does_not_pass_for_the_ids_of_its_vertices`.

**Cost.** None.
