# A compiled `sum` was rounded differently from that of Python 3.12 and later

**Harm:** wrong answer. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading. From 3.12 on, Python's `sum` keeps what each addition of floats loses, but stops doing so at one
of NumPy's floats or an int beyond 64 bits. From 3.14 on it keeps that for ints among floats too. Compiled code did neither, so the last bits could differ.

**Cause.** Compiled code followed only the usual case of 3.12.

**Fix.** Ints are compensated if the compiling Python does so. Where that Python compensates, one of NumPy's numbers ends the
compensation as it does there, and an int that would end it fails the job.

**Test.** `test_numpys_float_ends_the_compensation_of_a_sum`, `test_sums_of_messages_and_of_ints_serve_beside_a_subclass_of_float` and
`test_ints_in_a_sum_of_floats_are_rounded_as_in_python_or_fail`. They set the compiler's switches for those versions. They pass on 3.11 and 3.13.

**Cost.** A constant of any other subclass of float needs `float()` around it, where it is defined.
