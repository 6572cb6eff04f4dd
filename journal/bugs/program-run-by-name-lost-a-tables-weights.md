# A built-in program that was run by name lost the weights of a Delta or Iceberg table

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the changes to the readers, before their release.

**How it showed.** `run("pagerank", table, weighted=True)` gave the ranks of the unweighted graph, while `pagerank(table, weighted=True)`
was right.

**Cause.** Python chooses a table's columns, and leaves out the weight unless the job uses it. `needs.py` knew the option only as
`--weighted`, and `run` spells it as a parameter.

**Fix.** Both spellings count.

**Test.** `test_a_built_in_program_that_is_run_by_name_gets_the_weights`.

**Cost.** None.
