# A job that had run within its memory was failed as too large when lost partitions were built again

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Workers of a job with string ids or communities were restarted with the same memory. The job failed with "the graph does not fit in memory", even if the store had the whole graph.

**Cause.** Survivors sorted the strings, or found the communities, beside their own partitions and snapshots, and reported all that was resident as the graph's footprint. An upload of the graph that waited for the store also kept its partitions in memory after its attempt was over.

**Fix.** Such a failure ends only the attempt, and reports no footprint. From then on the members read the saved graph if it has what they lack. Otherwise they spill their states, drop all partitions, and build them as the first load did. An upload holds its partitions only weakly.

**Test.** `a_rebuild_that_does_not_fit_beside_the_graph_is_tried_once_more_as_the_first_load_was` and `after_a_rebuild_that_was_chosen_for_its_speed_has_failed_the_saved_graph_is_read`.

**Cost.** The first such recovery takes one more attempt. Until the graph is saved, each later one builds the whole graph.
