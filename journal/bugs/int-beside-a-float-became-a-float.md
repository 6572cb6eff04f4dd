# A compiled variable that was sometimes a float computed with its ints as floats

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. After `either = n if x > 0 else x`, `either * either % 7` was wrong for an `n` of 3^25, and
`-sum(messages)` of no floats was -0.0.

**Cause.** Such a variable was a float. The int was checked to fit, but what was computed from it was rounded.

**Fix.** Such a variable holds either kind, and each operator does what suits the kind that it meets. So an int beyond 2^53 no longer fails the job
there.

**Test.** `test_what_is_sometimes_an_int_and_sometimes_a_float_is_each_in_its_turn`.

**Cost.** An operator tests the kind, unless its other operand is surely a float. The example of PageRank computed for 0.7 to 0.8 s
instead of 0.5 to 0.6 s in three runs each, on a host too busy to tell whether that is the cause.
