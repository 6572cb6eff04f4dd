# `to_spark` failed for JSON, nested unsigned ids and a field called `Id`

**Harm:** a needless failure. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** Where Spark could not see the files, every result of a program without annotations raised `PySparkTypeError`, and so did `uint64` ids in a map or a record. A field `Id` failed on a local Spark.

**Cause.** The change of types for Spark knew no JSON, and entered only lists. Spark reads no Parquet file with two names that differ only in case.

**Fix.** The change enters records and maps, and JSON becomes a string. A result with such twin names passes through Python, where Spark accepts them.

**Test.** `test_any_value_is_the_same_whichever_way_it_travels`.

**Cost.** `to_spark` reads one footer more.
