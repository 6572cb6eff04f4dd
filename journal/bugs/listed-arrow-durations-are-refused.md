# A list of Arrow's durations was refused

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. As a column, such a list raised `max() arg is an empty sequence`.

**Cause.** [The fix for pandas' durations](listed-durations-are-cut-to-microseconds.md) looked for the finest unit only among the durations of Python, pandas and NumPy.

**Fix.** Arrow's scalars count with their own unit. An array of another library that converts itself to Arrow keeps its type, and is not searched.

**Test.** `test_a_list_of_arrow_durations_is_counted_in_their_unit`.

**Cost.** None.
