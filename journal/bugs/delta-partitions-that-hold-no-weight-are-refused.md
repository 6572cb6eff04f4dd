# A Delta table is refused for a partition that can hold no weight

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** `sssp` refuses a table of `src`, `dst` and `id` that is partitioned by a day in text, and one of `src` and `dst` that is partitioned by a bool.
Release `eff07101` read both, and the changelog's step is for partitions by numbers.

**Cause.** `_ends_beside_partitions` gives up at any column that is no partition of text or time, although the engine takes neither `id` nor a bool for a weight.

**Fix.** The partitions that hold no numbers are left out, and the engine's own rule chooses among the other columns.

**Test.** `test_a_delta_partition_that_holds_no_numbers_is_no_weight`.

**Cost.** None.
