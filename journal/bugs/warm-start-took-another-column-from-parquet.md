# A warm start took another field from Parquet than from text

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A program whose value is `(heat, rank)` got `heat` from its own output as TSV, and `rank` from the same as Parquet.

**Cause.** Well-known names came before the rule that a job's first value is the one to start from.

**Fix.** A file whose footer is that of a job's output is read by position.

**Test.** `a_random_table_is_one_graph_however_it_is_stored_and_so_are_its_outputs`.

**Cost.** None.
