# `to_spark` opened a part as if to read its rows

**Harm:** a failing test, and none to users. **Status:** fixed. **Found by:** CI.

**How it showed.** The test which proves that no row passes through Python on the way to Spark raised `AttributeError`. It deletes `Result._open`, by which rows are read.

**Cause.** Since [the fix for fields such as `Id`](to-spark-fails-for-json-and-nested-ids.md), `to_spark` looks at the result's schema, and that came through the same method.

**Fix.** `Result.schema` opens the part itself and reads only its footer. The test is unchanged.

**Test.** `test_the_pages_example_runs_and_no_row_passes_through_python`.

**Cost.** None.
