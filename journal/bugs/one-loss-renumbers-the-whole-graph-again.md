# One lost worker made all survivors renumber the whole graph again

**Harm:** starting over. **Status:** fixed from the first superstep on, and for most of the search for communities. It is open for the rest of the load. **Found by:** a run with hashed ids on 100 machines.

**How it showed.** One machine froze at superstep 25. All 792 survivors began the search for communities again, which had taken longer than all of the job's supersteps.

**Cause.** Only the store could give a partition back without its numbering, and at that size it lacks the graph for most of the job. The copies on peers had been removed after a measurement on a small graph. Regions and string ids had the same fault.

**Fix.** Before the first superstep, the partitions of such a graph are erasure-coded across the machines, and a recovery decodes the lost ones. The search for communities [keeps its finished steps](../a-loss-while-renumbering.md), and no joiner begins it again.
[The design](../protecting-the-graph.md) lists what is left: a loss during the search for regions or the sort of strings, of a zone or of all executors still repeats that work.

**Test.** `lost_partitions_come_back_without_reading_renumbering_or_sorting_anything`, in which the store never gets the graph, and `one_worker_after_another_is_lost_and_pagerank_keeps_its_bits_without_a_second_renumbering`.
`a_loss_halfway_through_the_search_repeats_under_a_quarter_of_it` counts the bytes that are sent twice.
`the_loss_of_all_executors_renumbers_nothing` and `a_loss_late_in_the_move_repeats_under_a_quarter_of_the_search` are expected to fail.

**Cost.** Each such job sends its graph once more, and keeps it on scratch. That is one and a half times its saved size on three machines, and about that size on many.
