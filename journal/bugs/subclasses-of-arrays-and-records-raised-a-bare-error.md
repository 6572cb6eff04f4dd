# A constant `numpy.matrix`, or a record's subclass with an annotation, raised a bare `ValueError`

**Harm:** unclear error. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** The error had no line, and did not say what to change.

**Cause.** Any subclass of NumPy's array passed for a plain one, and every annotation of a record's class for a field.

**Fix.** Such an array is refused at its line. A record's fields are its `_fields`.

**Test.** `test_what_would_mean_something_else_is_refused` and `test_a_subclass_of_a_record_has_only_the_fields_of_that_record`.

**Cost.** None.
