# `linalg.solve` with a matrix on the right was wrong whenever it swapped rows

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** The inverse of [[1, 2], [4, 4]] came out as [[0, -0.5], [0, 0.75]].

**Cause.** Rows are views, so swapping two without copies made both the pivot's.

**Fix.** They are copied. Shapes that do not fit are refused at the user's line.

**Test.** `test_each_kind_of_argument_gives_what_python_gives`.

**Cost.** None.
