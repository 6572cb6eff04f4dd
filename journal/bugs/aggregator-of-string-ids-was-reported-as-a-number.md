# An aggregator that held a string id was reported as a number

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** The `Max` of a record with a `VertexId` named the vertex "10" as 1, which was another vertex. A bool was reported as 1.

**Cause.** Nothing looked up the strings for the report.

**Fix.** A program lists its `id_aggregators`, and the members fetch their strings when they write. Bools are JSON's.

**Test.** `test_ids_in_aggregators_are_the_users_strings`.

**Cost.** Two more reductions at the end of such a job. The history of the supersteps keeps the numbers, which are what the program sees.
