# A user's function named `aggregate` or `send` changed a copy of its array

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** `layers.aggregate(total, x)` left `total` at zero, although the same function worked under another name.

**Cause.** The guess at which arrays are shared took every call of such a name for the vertex's method, which keeps nothing.

**Fix.** Arrays are [counted references](../arrays.md#how-compiled-code-holds-arrays), so nothing is copied that Python would share, and the
guessing is gone.

**Test.** `test_a_generated_program_means_what_it_does_in_python`.

**Cost.** None beyond that of counting references.
