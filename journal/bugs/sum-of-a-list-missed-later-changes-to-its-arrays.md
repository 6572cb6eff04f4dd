# The `sum` of a list missed later changes to its arrays

**Harm:** wrong answer. **Status:** fixed. **Found by:** a developer who read the compiler for other hidden copies.

**How it showed.** `sum([double(a) for _ in range(3)], start=zeros)`, where `double` changes `a` and returns it, is 24 times `a` in Python.
Compiled code adds each item as it comes, which gives 14 times.

**Cause.** A list holds no arrays, so such a list is never made.

**Fix.** The types tell whether such a comprehension writes to an array from outside it. If one does, summing arrays from a list is refused.

**Test.** `test_what_would_mean_something_else_is_refused`.

**Cost.** Such programs no longer compile.
