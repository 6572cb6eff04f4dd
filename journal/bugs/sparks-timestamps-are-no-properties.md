# A timestamp of Spark's cannot be a property

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** A program read a timestamp of a PySpark 4.3 DataFrame as an edge's property. The job failed, since the column "does not hold integers, floats, booleans or times".
The same frame's `toArrow()` worked, and the manual says that times are read as integers.

**Cause.** Spark writes timestamps as Parquet's `INT96` by default, also where `spark.write` asks it to, and the reader of properties does not know that type.

**Fix.** `INT96` is read in microseconds, which is the unit of Spark and of Delta.

**Test.** `test_a_timestamp_as_spark_writes_it_is_a_property`.

**Cost.** None.
