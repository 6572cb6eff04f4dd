# Compiled `/` rounds an int beyond 2^53 before it divides

**Harm:** wrong answer. **Status:** open.

**How it showed.** Found during the fixes, among the differences from Python that the guide admits. `(2**53 + 1) / 3` is 3002399751580331.0 in Python, and
3002399751580330.5 when it is compiled.

**Cause.** Both operands become floats first, whereas Python rounds only the exact quotient.

**Fix.** None has been tried. What is left to try is to divide such ints exactly and round once, or to fail the job as other inexact uses of an int do.

**Test.** `test_an_int_beyond_the_exact_floats_is_divided_as_in_python` is expected to fail.

**Cost.** None.
