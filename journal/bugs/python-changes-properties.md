# Properties changed on their way from Python

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** Times in seconds arrived in milliseconds, and a null in pandas arrived as NaN. A NetworkX attribute `source` or `id`
replaced the graph's nodes.

**Cause.** Parquet has no seconds, so its writer converted them. Gaps were filled with NaN in every column, although only weights need that.
Attributes were merged over the columns of the nodes.

**Fix.** Times keep their integers. Only the column of weights has its gaps filled. An attribute with such a name is refused if the job
reads it.

**Test.** `test_a_time_arrives_in_its_own_unit`, `test_a_null_property_fails_the_job` and
`test_an_attribute_never_takes_the_place_of_the_nodes`.

**Cost.** None.
