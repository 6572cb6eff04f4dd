# `cdlp --distinct` cut other partitions after a loss, and started over

**Harm:** a start from the beginning. **Status:** fixed. **Found by:** a tester of the core, from a lead.

**How it showed.** All workers were lost before the store had the graph, and fewer came back. They cut other partitions, so the sound checkpoint was called damaged.

**Cause.** The sample that a split keeps from its reading has the repeated edges, and one that is taken again lacks them. Which splits keep theirs depends on how many each worker reads.

**Fix.** A worker that has repeats to leave out always samples again.

**Test.** `test_the_cuts_of_a_graph_without_repeats_do_not_depend_on_the_workers`.

**Cost.** One more pass over the spools in such a job.
