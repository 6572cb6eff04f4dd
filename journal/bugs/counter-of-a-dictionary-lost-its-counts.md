# `Counter` of a dictionary counted every key once

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A weighted vote picked another label in a job than in Python.

**Cause.** `Counter(x)` was always a loop that added 1 for each item.

**Fix.** The loop takes the counts of whatever has the type of a dictionary. Sets, dictionaries and Counters also have the `copy` that the
manual lists.

**Test.** `test_each_kind_of_argument_gives_what_python_gives`.

**Cost.** None.
