# Durations of pandas 2 in seconds or milliseconds weigh nothing

**Harm:** a wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** A frame had weights of the type `timedelta64[s]` or `timedelta64[ms]`, and was given as its rows: by `itertuples`, `to_dict("records")` or `astype(object)`. With pandas 2.2.3 and 2.3.3, `sssp` gave every vertex that it reached the distance 0.
The frame itself, finer units and pandas 3.1.2 give the right answer. The release `eff07101` has the same bug.

**Cause.** `_durations` in `python/lockstep/columns.py` hands the objects to Arrow, which reads the fields of their base class `timedelta`. For those units, pandas 2 leaves these at zero. Arrow reads their `to_timedelta64()` rightly.

**Fix.** None yet.

**Test.** `test_the_rows_of_a_frame_have_the_weights_of_the_frame` in `audit/aimed/test_durations.py` is expected to fail with pandas 2. The project's own environment has pandas 3.

**Cost.** None.
