# A job whose graph was saved failed after a loss, because it preferred to read an input that was gone

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The store had the graph and a checkpoint, the input was removed, and two workers were killed. The job failed for good.

**Cause.** The members rebuild lost partitions if the store has been slower than loading, and a missing input is fatal in any build.

**Fix.** If a rebuild was chosen only for its speed, its failure ends only the attempt, and the next one reads the saved graph.

**Test.** `after_a_rebuild_that_was_chosen_for_its_speed_has_failed_the_saved_graph_is_read`, with `an_input_that_the_rebuild_cannot_do_without_is_fatal_at_once` for the other side.

**Cost.** Such a recovery takes one more attempt.

**Since then.** The first checkpoint now reaches a slow store before the graph does. The reproduction took `checkpoint_superstep` for proof of a saved graph, deleted the input too early, and saw the job pause for it.
The status is right: `saving.graph_bytes` shows the graph, and the manual says that resuming may need the input.
