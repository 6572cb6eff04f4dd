# A class that was defined again gave "expected State, found State"

**Harm:** needless failure. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** A notebook's cell with the value's class was run again, and the job then failed with those words alone.

**Cause.** The annotation had the old class, and the function made the new one.

**Fix.** A kept object may be of any class with the same name and fields. For a record of numbers, which is made anew from its class, the error says to define the program again.

**Test.** `test_a_class_that_is_defined_again_is_taken_or_explained`.

**Cost.** None.
