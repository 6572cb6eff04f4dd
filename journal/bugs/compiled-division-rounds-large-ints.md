# Compiled `/` rounds an int beyond 2^53 before it divides

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes, among the differences from Python that the guide admits. `(2**53 + 1) / 3` is 3002399751580331.0 in Python, and
3002399751580330.5 when it is compiled.

**Cause.** Both operands become floats first, whereas Python rounds only the exact quotient.

**Fix.** Ints beyond 2^53 are divided exactly, and the quotient is rounded once. Comparing random programs with CPython found four more differences in the
last digit or the sign, which are gone too. `//` of floats broke a tie the other way, and `-` kept the sign of a NaN. LLVM replaced `pow` by other
functions, and the C library's `hypot` is less exact than Python's. And `sum` now keeps what rounding loses if the Python that compiles it does, as from 3.12 on.

**Test.** `test_quotients_powers_and_lengths_are_rounded_as_in_python` and `test_sum_rounds_as_the_python_that_compiles_it_does`.

**Cost.** Dividing large ints, `x ** 2` and `math.hypot` are slower. That was not measured.
