# `to_spark` failed on a Spark cluster for unsigned columns

**Harm:** crash. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** Where the rows pass through Python, every result of `bfs`, `kcore` and `triangles` raised `PySparkTypeError`.

**Cause.** `createDataFrame` takes no unsigned type of Arrow's.

**Fix.** Such columns are cast to the types that Spark gives them when it reads Parquet.

**Test.** `test_unsigned_columns_are_the_same_whichever_way_they_travel`.

**Cost.** None.
