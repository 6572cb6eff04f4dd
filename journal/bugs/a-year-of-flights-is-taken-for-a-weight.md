# A dataset that is partitioned by `flight_year` is refused

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes to input.

**How it showed.** `sssp` refused folders named `flight_year=2019/` or `trip_type=1/`, and every program did if the files had no header. No release had this.

**Cause.** The fix for `travel_time=` took any key with a word such as `flight` or `trip` for a measure.

**Fix.** The last known word of a key decides. A word of travel counts only beside `time`, and seconds since 1970 may have a fraction.

**Test.** `test_a_key_that_divides_flights_or_prices_is_no_weight`.

**Cost.** None.
