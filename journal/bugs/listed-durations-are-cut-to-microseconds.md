# pandas' durations in a list were cut to microseconds

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. A frame with weights of 900 ns gave the right distances, and its rows as tuples or dictionaries gave 0. A number among
durations was read as whole microseconds.

**Cause.** Arrow infers microseconds for every Python duration, and converts whatever else the list holds to that.

**Fix.** A list of durations is counted in the finest unit that one of them has, so a frame and its rows give the same weights. A number among them is refused.

**Test.** `test_durations_are_the_same_weights_in_a_frame_and_in_its_rows`, `test_durations_of_several_units_are_counted_in_the_finest` and
`test_a_number_among_durations_is_refused`.

**Cost.** Such a list is converted twice. A list of pandas' durations in seconds now counts seconds, as its frame does, where it counted microseconds.
