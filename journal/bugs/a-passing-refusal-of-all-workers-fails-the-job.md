# A store that was read-only for all workers for a moment failed the job and deleted its checkpoints

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The store was remounted read-only for each of three workers, as happens while a file server fails over or credentials are renewed.
The job had failed within a second. A job whose saved graph was "too large" for the store's file system failed in the same way, although it needs no saved graph to finish.

**Cause.** A refusal of most machines, or of eight in a row, was taken to last. Only a lone worker got any time. `EFBIG` and the refusals of a spill had since come to count as such refusals too.

**Fix.** A job that has a checkpoint leaves the refused workers out, pauses when too few are left, and tries them again. It fails only once it has waited as long as it had worked, and
90 s at least if the checkpoint is in the store. A saved file that is too large holds only the saving up, as a full store does.

**Test.** `a_job_that_has_loaded_outlasts_a_refusal_of_all_workers`, `a_refusal_that_finds_the_workers_one_by_one_is_waited_out_too`,
`a_graph_that_is_too_large_to_be_saved_does_not_fail_its_job`.
An unrelated change halved the first test's refusal. It lasts 400 s again, and the job outlasts that.

**Cost.** A refusal that does last fails such a job that much later. The job shows the refusal as its reason meanwhile, and can be cancelled.
