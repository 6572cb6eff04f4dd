# A weight that is only in the path is lost if its name has a word such as `time`

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** `sssp` on a folder that is partitioned as `travel_time=0.5/` and `travel_time=7.25/` was done, with every weight 1. `price_per_hour=` and `run_length=` do the same.
The same rows are refused in one table, or under `minutes=`.

**Cause.** `keys_of_data` passes over a key if any one of its words is among `DIVIDING_WORDS`, whatever its other words and its values are.

**Fix.** Such a word no longer excuses a key that [names a measure](sound-folders-are-refused-for-their-names.md), as those three do, or whose values are fractions.

**Test.** `test_edges_that_are_partitioned_by_their_travel_time_are_refused`.

**Cost.** None.
