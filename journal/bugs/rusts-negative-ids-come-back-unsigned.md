# A Rust program's negative ids came back unsigned

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the promises that no check had reached.

**How it showed.** In an array of lists of ids, and in an aggregator that was declared to hold ids, the vertex -1 was 18446744073709551615.

**Cause.** Signs were given only to text at the top of a column, and aggregators were translated only for string ids.

**Fix.** Both get their signs at any depth.

**Test.** `negative_ids_in_text_get_their_signs_at_any_depth` and `negative_ids_get_their_signs_at_any_depth_and_counts_stay_as_they_are`.

**Cost.** None.
