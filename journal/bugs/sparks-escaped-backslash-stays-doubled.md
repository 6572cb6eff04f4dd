# A backslash that Spark has escaped stays doubled in an id

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** Spark 4.3 writes the id `CORP\Smith, Ann` as `"CORP\\Smith, Ann"`. The job was done, and its output had that id with two backslashes, so a join with the
input loses the row. That happens even if other lines of the file have Spark's escaped quotes.

**Cause.** Each line's quoting is judged alone, and only an escaped quote counts as a sign of Spark's.

**Fix.** A quoted id whose backslashes all come in pairs is refused, if the file is named as Spark names its parts or its first rows have an escaped quote.
Without either sign, the file is byte for byte one of RFC 4180.

**Test.** `test_a_backslash_that_spark_has_escaped_is_one_backslash_or_is_refused`.

**Cost.** A part of Spark's that means both backslashes needs `--quotes`.
