# The methods of a constant array or record were refused

**Harm:** refused program. **Status:** fixed. **Found by:** a long run of generated programs.

**How it showed.** `WEIGHTS.dot(x)` and `ZEROS.copy()` did not compile, although the manual lists both constants and those methods.

**Cause.** The bound method was known when compiling, and so was taken for a function from outside.

**Fix.** A constant's methods are compiled as a variable's are.

**Test.** `test_arrays` in `test_collections.py`.

**Cost.** None.
