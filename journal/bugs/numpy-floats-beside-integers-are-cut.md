# NumPy's `float16` and `longdouble` weights were cut to whole numbers beside an integer

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. In `[(1, 2, numpy.float16(2.5)), (2, 3, 1)]` the first weight became 2.

**Cause.** Arrow takes such a list for one of integers, and converts each item.

**Fix.** NumPy's floats in a list or a column of objects are made Python's first.

**Test.** `test_numpys_floats_keep_their_fractions_beside_pythons_numbers`.

**Cost.** One more pass over such a column.
