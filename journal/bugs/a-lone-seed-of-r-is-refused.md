# R's file of the one seed `1e+05` is refused

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes to input.

**How it showed.** The job said that all ids have an exponent.

**Cause.** Ids that all have a short exponent count as rounded, however few they are.

**Fix.** Ids below a million do not count, since C's `%g` writes those in digits. A lone `1e+06` is refused on purpose: `%g` writes 1000001 so.

**Test.** `test_a_lone_seed_may_have_the_exponent_that_only_r_writes`.

**Cost.** None.
