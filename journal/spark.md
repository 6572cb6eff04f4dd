# PySpark's DataFrames

**The problem.** A DataFrame of PySpark 4.3 gives an Arrow stream, so the package took it like any other table, and every row passed through one Python process.
Nothing turned a result into a DataFrame.

**The choice.** Spark writes the rows as Parquet into the job's temporary folder, and reads the result's parts. The danger is a local path: an executor on another machine
writes its part to its own disk, and the driver still writes `_SUCCESS`, so the job could answer for part of the graph. Three ways were weighed, and only the last was built. None was timed.

| Way | Verdict |
|---|---|
| Always let Spark write | It can lose rows in silence |
| Let Spark write, and compare its count of rows with the files' | It serves a shared folder, but refuses the common case of a local job on a cluster's driver, and leaves files on the executors |
| Let Spark write only to a bucket, or if it runs locally, and otherwise keep the stream | Chosen. Whoever has a shared folder writes Parquet there and passes the path |

**A result's life.** Spark reads lazily, and a derived frame does not refer to the Python object that it came from. So `to_spark` keeps a temporary result until it is closed or Python exits.
It also overrides `ignoreMissingFiles` and `ignoreCorruptFiles`, under which a closed result would read as empty.

**Left to do.** Spark's connectors for buckets are not in PyPI's package, so only the translation of the URLs is tested. Spark Connect and a real cluster are not tested.
An `az://` URL lacks the account that Hadoop's `abfss://` needs, so those rows still pass through Python.
