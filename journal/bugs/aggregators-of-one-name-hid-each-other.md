# Two aggregators of one name hid each other

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A program and a function that it called each had a `total`, and the result had only the function's.

**Cause.** Names became the keys of a map, and nothing made them differ.

**Fix.** The program's own keeps the name, and the other is `total (2)`. Those of a Rust program are numbered in the same way.

**Test.** `test_aggregators_of_one_name_are_both_reported` and `no_two_aggregators_have_one_name`.

**Cost.** None.
