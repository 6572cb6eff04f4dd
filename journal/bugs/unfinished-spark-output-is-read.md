# Unfinished output of Spark was read as the whole graph

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The job was done if `_temporary/0` held only empty folders, as it does
between tasks, or if the input was a partition below it.

**Cause.** The check saw only files, and only those under the input.

**Fix.** It asks for `_temporary` beside each folder of the input, and beside the partitions above it.

**Test.** `unfinished_output_of_spark_is_refused_between_its_tasks_and_from_its_partitions`

**Cost.** In a bucket, each partition in the input's URL takes one more request.
