# A dictionary of NumPy's 32-bit floats is no longer taken as initial values

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** `initial={1: numpy.float32(0.25)}`, as `dict(zip(ids, scores))` gives it, fails the job, since its column "does not hold integers, decimals or 64-bit floats".
Release `eff07101` ran it, and the changelog has no step for it.

**Cause.** For the sake of `min_weight`, `_with_plain_floats` now leaves such a list at 32 bits, whatever the column is for.

**Fix.** Only weights keep their 32 bits.

**Test.** `test_a_dictionary_of_numpys_32_bit_floats_gives_initial_values`.

**Cost.** None.
