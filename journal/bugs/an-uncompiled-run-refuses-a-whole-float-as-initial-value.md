# An uncompiled run refuses 2.0 as the initial value of an int

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** A job gives `initial={1: 2.0}` to a program of ints as 2. `run_uncompiled` raises `TypeError`.

**Cause.** `PlainVertex.initial` lacks the conversion that `as_record` makes for properties.

**Fix.** Initial values and properties are converted by one function.

**Test.** `test_an_uncompiled_run_takes_a_whole_float_for_an_initial_int`.

**Cost.** None.
