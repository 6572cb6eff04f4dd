# Compiled code counted with NumPy's bools as with Python's

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. With a constant that is NumPy's float, `(x > limit) - (y > limit)` gave a number where Python raises, and
`(x > limit) * n` did not wrap at 64 bits. The refusal of `+` and `~` missed `operator.add`, and a constant that was a parameter's default. NumPy also
rounds an int before it compares.

**Cause.** Only two operators were refused, and only where they were written out.

**Fix.** In a program with such a constant, a comparison of floats has a type of its own. It may be tested, stored, combined with bools or floats, or
given to `int`, and any other use is refused. A comparison for which NumPy would round an int fails the job.

**Test.** `test_what_would_differ_from_python_is_refused`, `test_what_would_differ_from_python_fails` and
`test_a_comparison_with_a_float_of_numpy_serves_wherever_its_bool_is_like_pythons`.

**Cost.** Such a program is compiled twice. It needs `int()` or a plain float to count with a comparison, as in `sum(x > limit for x in messages)`.
