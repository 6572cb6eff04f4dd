# A job that had lost its workers and its saved graph could renumber otherwise, and start over

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; the guarantees already admitted it.

**How it showed.** The guarantees admitted it. New workers with less memory, or on other machines, decided anew, and the checkpoint did not fit their ids.

**Cause.** Only the survey knew the decision, and that lay with the workers and the saved graph.

**Fix.** Each file of a checkpoint says how the vertices were grouped, if at all. Members that have no survey read that instead of deciding, and ask for more memory rather than go without. The log needs no entry for it.

**Test.** `short_of_memory_a_job_moves_rather_than_give_up_a_renumbered_checkpoint` now also loses the whole graph.

**Cost.** A checkpoint's file has one more section of a few bytes. One without it is read as before.
