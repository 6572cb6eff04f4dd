# Durations of pandas 2 in seconds or milliseconds weigh nothing

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** A frame had weights of the type `timedelta64[s]` or `timedelta64[ms]`, and was given as its rows: by `itertuples`, `to_dict("records")` or `astype(object)`. With pandas 2.2.3 and 2.3.3, `sssp` gave every vertex that it reached the distance 0.
The frame itself, finer units and pandas 3.1.2 give the right answer. The release `eff07101` has the same bug.

**Cause.** `_durations` in `python/lockstep/columns.py` handed the objects to Arrow, which reads the fields of their base class `timedelta`. For those units, pandas 2 leaves these at zero.

**Fix.** Such durations become plain `timedelta` objects first. One that is too long for that class, which Arrow also read as 0 in pandas 3, is now an error. A second tester found the same objects among the categories of a column, so such a column is read as its plain values.

**Test.** `test_a_coarse_duration_may_leave_the_fields_of_its_base_class_at_zero` imitates pandas 2, since the project's environment has pandas 3. `audit/aimed/test_durations.py` passes with pandas 2.3.3 itself. `test_durations_are_the_same_weights_as_categories` has the categories.

**Cost.** None.
