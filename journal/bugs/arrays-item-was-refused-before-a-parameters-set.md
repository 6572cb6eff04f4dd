# An array's item could not be sought in a parameter's set

**Harm:** a sound program was refused. **Status:** fixed. **Found by:** a tester of the compiler's changes.

**How it showed.** `numpy.array([one, other])[0] in wanted` stopped compiling when NumPy's numbers got types of their own.

**Cause.** NumPy makes floats of two ints if only one is 2^63 or more, so the item counted as sometimes a float.

**Fix.** As with an index, the job fails only if the item is a float when it runs.

**Test.** `test_an_item_of_an_array_of_ints_is_sought_in_a_parameters_set`.

**Cost.** None.
