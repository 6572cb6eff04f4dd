# The maximum of no string ids is reported as the first vertex

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** No vertex added to a `Max(VertexId)`, and the report named the vertex `a`. An empty `Min(VertexId)` is null.

**Cause.** The identity of that maximum is 0, which is also the number of the first string, so `spell` gives it that string.

**Fix.** An aggregator with ids has one more word, which says whether it was given anything. If not, its string ids are reported as null.
The program itself still reads the identity. A Rust program chooses its own identity.

**Test.** `test_an_aggregator_that_was_given_nothing_names_no_vertex` and `test_the_greatest_of_no_string_ids_is_no_vertex`.

**Cost.** The word counts towards the 4,096 numbers of a program's aggregators.
