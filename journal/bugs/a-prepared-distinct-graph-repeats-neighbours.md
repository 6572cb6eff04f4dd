# A graph that was prepared with `--distinct` gave an undirected program a neighbour twice

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the readers.

**How it showed.** A program with `undirected=True` counted a friendship that was listed from both sides once with `--distinct` on the edges, but twice on the graph from `prepare --distinct`.

**Cause.** The prepared graph has each directed edge once. The program's reversed copies make new repeats, and the job merged those only if it had `--distinct` itself.

**Fix.** Such a job merges them as it loads. Partitions that were laid out for `cdlp` already hold the repeats, so they are refused, with the advice to give the job `--distinct`.
Loading those anew unasked would be kinder, but that choice follows from the job's setup alone, which does not say that a graph is distinct.

**Test.** `test_an_undirected_program_has_each_distinct_neighbour_once`.

**Cost.** The merging that `--distinct` takes anyway.
