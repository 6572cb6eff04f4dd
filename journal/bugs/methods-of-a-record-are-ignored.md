# A record's own comparisons, truth and constructor were left out of the compiled program

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A `NamedTuple` with its own `__gt__` chose one winner uncompiled and another compiled. Subclasses of `int`, `float` and
`tuple`, and a `Fold` with its own `merge`, had the same fault.

**Cause.** The compiler took every record for a plain tuple, and every constant for a plain number.

**Fix.** A class is accepted only if it leaves alone every special method of its base that an operation could consult, and a record's
fields, `_make` and `_replace`. Other methods, `__repr__` and `IntEnum` are accepted. NumPy's `float64` is accepted unless the program also
applies `+` or `~` to bools, which NumPy defines otherwise.

**Test.** `test_a_record_that_behaves_in_its_own_way_is_refused`, `test_what_would_differ_from_python_is_refused` and
`test_a_combiner_that_merges_in_its_own_way_is_refused`.

**Cost.** Such a class is refused even if the program never uses that method.
