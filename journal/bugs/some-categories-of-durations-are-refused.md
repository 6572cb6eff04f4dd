# Some categorical columns of durations were refused

**Harm:** a sound input is refused. **Status:** fixed. **Found by:** a tester of recent fixes.

**How it showed.** A pandas frame was refused if it had a categorical column whose categories are Arrow's durations, even if the job never reads that column. A `pandas.Categorical` of durations as objects raises an `AttributeError`, unless it is in a series. Both worked before 14e889d2.

**Cause.** `_pandas_column` in `columns.py` cast such a column to the type of its categories. pandas cannot do that for Arrow's durations, and for a bare `Categorical` of objects it returns an array of NumPy. Only categories that are objects need the cast.

**Fix.** Only categories that are objects are read as plain values, and always through a Series.

**Test.** `test_arrows_durations_may_be_categories` and `test_durations_are_the_same_weights_as_categories`.

**Cost.** None.
