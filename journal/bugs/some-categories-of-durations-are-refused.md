# Some categorical columns of durations are refused

**Harm:** a sound input is refused. **Status:** open. **Found by:** a tester of recent fixes.

**How it shows.** A pandas frame is refused if it has a categorical column whose categories are Arrow's durations, even if the job never reads that column. A `pandas.Categorical` of durations as objects raises an `AttributeError`, unless it is in a series. Both worked before 14e889d2.

**Cause.** `_pandas_column` in `columns.py` casts such a column to the type of its categories. pandas cannot do that for Arrow's durations, and for a bare `Categorical` of objects it returns an array of NumPy. Only categories that are objects need the cast.

**Test.** `python/tests/known_issues/test_known_categories.py`, as expected failures.
