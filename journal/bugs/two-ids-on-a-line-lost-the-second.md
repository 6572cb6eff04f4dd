# A subgraph's table with two ids on its only line lost the second

**Harm:** wrong answer. **Status:** fixed before any release had it. **Found by:** a check of tables as users save them.

**How it showed.** `--without` was given a file with the one line `1001 1002`. The job left out 1001 alone, and gave no warning. Three ids on a line were refused.

**Cause.** `--within` and `--without` borrow the rules of `--vertices`, where a label may follow an id. Only seeds refused two whole numbers on a table's only line.

**Fix.** These two tables now refuse that too, unless a tab parts the numbers or the column is chosen. Several lines of two numbers are still ids with labels, as in a job's output.

**Test.** `the_ids_of_a_subgraph_are_read_as_pandas_writes_them_and_two_on_a_line_are_refused`.

**Cost.** None.
