# The `sum` of no arrays was an array in a job, and 0 in Python

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A softmax over `sum(messages)` gave 1/4 for each class in a job, and 1 in `run_uncompiled`.

**Cause.** A variable could not be sometimes a number and sometimes an array, so the compiler started this sum from an array.

**Fix.** A variable can be either, and every `sum` starts from 0.

**Test.** `test_the_sum_of_no_arrays_is_the_number_zero`.

**Cost.** `sum(messages)[0]` fails at a vertex without messages, as it does in Python. The failure advises a `start`.
