# Timestamps of Hive and Impala lose their nanoseconds

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the fixes to input.

**How it showed.** Two different times were equal as properties. No release had this.

**Cause.** `INT96` was read in Spark's microseconds, although it holds nanoseconds.

**Fix.** A time that is no whole number of microseconds is refused, with its row.

**Test.** `test_a_timestamp_as_hive_writes_it_loses_no_nanoseconds`.

**Cost.** None.
