# A program's own failure showed a rounded id

**Harm:** misleading message. **Status:** fixed. **Found by:** a tester of the compiler's changes.

**How it showed.** `assert found, f"{ids[0]}"` said 1.15292150460685e+18 for the id 1152921504606846977.

**Cause.** What might have been a float was written as one. That came to include the items of an array that is made of ints.

**Fix.** It is written as what it is when the program fails.

**Test.** `test_a_failure_shows_all_digits_of_an_int_that_might_have_been_a_float`.

**Cost.** None.
