# Among string ids, `source: int` named another vertex in an uncompiled run

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** `source=2` was the number 2 in `run_uncompiled`, and the place of "2" in a job.

**Cause.** The uncompiled run looked up only parameters of the type `VertexId`, whereas a job also goes by the names `source` and
`personalise`.

**Fix.** It follows the job's rule.

**Test.** `test_a_source_that_is_declared_as_an_int_is_a_string_id_both_ways`.

**Cost.** None.
