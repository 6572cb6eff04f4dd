# Large integers were rounded under `int | float`, and in `initial`

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** Labels of over 53 bits were rounded, so two components became one.

**Cause.** `int` was dropped from a union that had `float`. `vertex.initial` took the type of the value's first number, or else `float`.

**Fix.** `int | float` is a union like any other. `initial` is converted only for a value that compiled code could have.

**Test.** `test_large_integers_are_not_rounded_on_their_way_in_or_out`.

**Cost.** The output has `int | float` as a struct.
