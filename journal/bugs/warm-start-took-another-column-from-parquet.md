# A warm start took another field from Parquet than from text

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A program whose value is `(heat, rank)` got `heat` from its own output as TSV, and `rank` from the same as Parquet.

**Cause.** Well-known names came before the rule that a job's first value is the one to start from.

**Fix.** A file whose footer is that of a job's output is read by position. That alone made PageRank start from `heat` where it had started from `rank`, as a tester of the readers found. So such a file is refused if only a later value has a well-known name.

**Test.** `a_random_table_is_one_graph_however_it_is_stored_and_so_are_its_outputs` and `an_output_whose_later_value_is_named_as_an_initial_one_needs_a_choice`.

**Cost.** Such an output needs `--initial-columns`.
