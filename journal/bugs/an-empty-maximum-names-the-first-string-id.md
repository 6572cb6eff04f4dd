# The maximum of no string ids is reported as the first vertex

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** No vertex added to a `Max(VertexId)`, and the report named the vertex `a`. An empty `Min(VertexId)` is null.

**Cause.** The identity of that maximum is 0, which is also the number of the first string, so `spell` gives it that string.

**Fix.** None yet. The identity would have to be no vertex's number.

**Test.** `test_the_greatest_of_no_string_ids_is_no_vertex`, which is expected to fail.

**Cost.** None.
