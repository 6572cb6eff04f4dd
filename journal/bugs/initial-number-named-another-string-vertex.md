# An initial `VertexId` named another vertex of a graph of strings

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** On a graph whose string ids are digits, a Python program that only passed its labels on ended with other labels.

**Cause.** The number in the file was taken for a place in the strings' order.

**Fix.** Such a program is refused with `--initial` before any work. Looking the strings up would be a new feature.

**Test.** `test_a_number_does_not_pass_for_a_string_id_as_an_initial_value`.

**Cost.** Such a program has no warm start.
