# A message that was NaN was lost to `min` or `max` as the combiner

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A vertex that was sent only NaN read infinity, which nobody had sent, and beside other messages the NaN
vanished. Aggregators did the same, in Python and in Rust.

**Cause.** Merging starts from the identity, and NaN loses every comparison.

**Fix.** Python's `min` keeps or loses a NaN by its position, and messages have no order, so a Python program fails with `ValueError`, compiled or
not. In Rust, `Min` and `Max` of floats give NaN if any is NaN, as `Sum` does. The built-in programs never send one, because a weight cannot be NaN.

**Test.** `test_a_nan_that_min_or_max_would_lose_fails_both_ways` and `a_nan_is_not_lost_to_the_least_or_the_greatest_in_any_order`.

**Cost.** One more comparison for each such message. That was not measured.
