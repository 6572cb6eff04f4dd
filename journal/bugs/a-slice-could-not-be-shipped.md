# A program with a slice could not be shipped from Python 3.14

**Harm:** needless failure. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** Any function with `best[:2]` was refused as "unmarshallable". A run of the tests on Python 3.15 then showed that `NDArray[T]` was taken for an unknown class there.

**Cause.** Since 3.14 a slice is among a code object's constants, which version 2 of `marshal` cannot write. Later versions of NumPy make `NDArray` a type alias. No test ran on any Python but 3.11.

**Fix.** A code object's constants are pickled apart from it, and an alias with arguments is followed.

**Test.** `scripts/test-newest-python` runs `test_the_workers_give_what_the_script_itself_does` and the other tests of programs on Python 3.15.

**Cost.** CI takes about two minutes more.
