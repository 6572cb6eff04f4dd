# A compiled `sum` that started at a bool, or met a subclass of a number, was rounded unlike that of Python 3.12

**Harm:** wrong answer. **Status:** fixed. **Found by:** a comparison of random functions with Python.

**How it showed.** Found during the fixes, by random functions on Python 3.12.1. `sum((x, 3, y, -x), start=flag)` was 0.0 in Python and -2.5 when compiled, with `x` at 1e100.

**Cause.** Python keeps what each addition of floats loses only while the total and the items are exactly of type `int` or `float`, or the items are bools. A `start` that is
a bool, a member of an `IntEnum` before the first float, or a subclass of `float` ends that. Compiled code does not know a number's class, and kept it always.

**Fix.** Where Python compensates, such sums are refused: one of floats whose `start` is neither a float nor a constant int, one of mixed ints and floats in a program that has
a subclass of `int`, and one of floats in a program that has a subclass of `float`, by the rule that NumPy's floats already had. The first fix missed such a number,
and NumPy's float too, where it was the default of a record's field.

**Test.** `test_a_sum_that_a_bool_or_a_subclass_would_make_less_exact_is_refused`, and `test_a_sum_may_start_at_a_float_or_a_constant_and_one_of_ints_anywhere` for what must still compile.

**Cost.** On Python 3.12 and later, such a program needs `float()` around the start or the items.
