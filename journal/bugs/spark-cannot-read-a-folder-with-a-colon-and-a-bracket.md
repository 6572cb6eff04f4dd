# `to_spark` failed for a folder named `[x]:y`

**Harm:** a sound call fails. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** Spark raised an error about a relative path in a URI.

**Cause.** Hadoop expands even an escaped glob name by name, and takes a name with a colon for a scheme.

**Fix.** The rows of such a folder go to Spark through Arrow.

**Test.** `test_spark_is_not_given_a_glob_with_a_colon`. Thirteen odd names were also tried on Spark 4.3.

**Cost.** None.
