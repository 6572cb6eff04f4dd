# A kept library had last night's constant

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** A compiled function read `SETTINGS.factor`, a property that loads a file. After the file was edited, the job ran with the old factor.

**Cause.** The compiler evaluates a chain of attributes, but the library's hash had only the property's code.

**Fix.** The hash has the present value of each chain of attributes that the functions read from outside.

**Test.** `test_a_kept_library_serves_only_while_a_property_gives_the_same`.

**Cost.** Such a property is evaluated once more at submission.
