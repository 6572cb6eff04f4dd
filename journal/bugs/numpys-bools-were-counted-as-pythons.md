# Compiled code counted with NumPy's bools as with Python's

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. With a constant that is NumPy's float, `(x > limit) - (y > limit)` gave a number where Python raises, and
`(x > limit) * n` did not wrap at 64 bits. The refusal of `+` and `~` missed `operator.add`, and a constant that was a parameter's default. NumPy also
rounds an int before it compares.

**Cause.** Only two operators were refused, and only where they were written out.

**Fix.** The first fix refused most uses of a comparison in a program with such a constant, and so
[missed the scalars that arrays give](bools-from-arrays-counted-as-pythons.md). NumPy's scalars now have types of their own, and compute as NumPy does.

**Test.** `test_numpys_bools_count_and_its_floats_compare_in_their_own_way` and `test_what_would_differ_from_python_is_refused`.

**Cost.** None.
