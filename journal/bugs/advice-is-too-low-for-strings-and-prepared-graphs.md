# The advice was too low for string ids and for a prepared graph's in-edges, and some refusals came late

**Harm:** refusals in a row, and memory. **Status:** fixed. **Found by:** a tester of the engine, and the review that listed the known bugs.

**How it showed.** With string ids, successive refusals advised 110, 132, 156 and 186 MiB. `kcore` on a prepared graph of users and items ran out of the advised scratch space.
`wcc` read all of a hopeless input. A job that loaded a prepared graph anew read all its strings before it was admitted.

**Cause.** Strings are sorted before the survey, so a refusal there knew only what had been taken. An unknown skew of in-edges was taken to be none.

**Fix.** Where memory is short, the members survey the graph under the strings' hashes before they sort, which takes no tables. Every refusal now advises at least what the latest survey found.
An unknown skew is taken to be the worst. Components are refused early as other programs are, and a prepared graph's strings are always admitted first.
The coordinator no longer has its own arithmetic for the figures, and bisects over the function by which it places partitions.

At ten times its size, the test of the whole kind found two more. The first advice left out the rows of `--each-source`. And a sort of strings that reached the scratch limit
paused the job for good, as if the disk were full. It now refuses the job, and the advice counts the spooled strings and long ones that sort together.
The advice also allows for a message along each edge where there is no combiner, and for the strings of each column of ids.

**Test.** `the_advice_allows_for_a_message_along_each_edge_without_a_combiner`, `string_ids_whose_sort_outgrows_the_scratch_limit_are_refused_with_a_figure_that_is_enough`, `the_first_advice_is_enough_for_string_ids`, `the_advice_allows_for_in_edges_that_all_lead_to_one_worker`, `the_strings_of_a_prepared_graph_are_refused_before_they_are_read`,
`a_large_input_is_refused_when_a_part_of_it_has_been_read_with_figures_that_are_enough`, and for the whole kind `the_advice_is_enough_to_survive_a_loss_with_every_program_and_every_kind_of_id_and_table`.

**Cost.** A tight job with string ids replays its spools once more. For listed in-edges of a prepared graph, each worker is advised scratch space for all of them, which is far too much on a wide cluster. No job is refused for that.

PageRank's least memory has not grown. On two workers of one thread, bisection gives 91 MiB for `web` at scale 20, and 82 MiB at scale 19 with random ids, both now and at `eff07101`.
