# An array that `+=` had made of a number was copied wherever it was shared

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** After `belief = 1.0; belief += evidence`, a function that normalised `belief` in place changed only a copy.

**Cause.** The compiler guessed from the syntax which arrays needed to last, and silently copied any other that got a second name. `+=`
assigned without making that guess.

**Fix.** Arrays are [counted references](../arrays.md#how-compiled-code-holds-arrays), so nothing is copied that Python would share, and the
guessing is gone.

**Test.** `test_a_generated_program_means_what_it_does_in_python`.

**Cost.** Each array takes a `malloc`. The page above has the times.
