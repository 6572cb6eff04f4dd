# One worker that could not find the checkpoints had both discarded, or failed the job for want of its code

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A spare's view of the store was out of date. When the job resumed from the store, the spare reported each checkpoint as damaged in turn, and the job
went back from superstep 1,500 to 0. The same worker failed a user's program at once, because it could not find the code.

**Cause.** The leader took one member's word that a file was missing from the store.

**Fix.** A member now reports a missing file apart from a corrupt one, and the leader looks for it. If the file is there, the member is unfit and the job goes on without it.

At first that left out the saved graph, and a tester of the fix showed that such a worker still failed a job whose input was gone. A member that misses a graph file now says so while it
rebuilds, and the leader looks for that too before it fails the job. The next tester showed that another member's complaint about the input could still come first, and that such
complaints added up over the attempts. The leader now does not count what a needless rebuild has met.
Waiting for the other reports [was not enough](unheard-member-that-misses-the-graph-fails-the-job.md) on a lossy link, so all members name the one that has missed the file.

**Test.** `a_rebuild_that_only_a_mistaken_member_needs_never_fails_the_job` (machines), `a_worker_that_alone_cannot_find_the_checkpoint_does_not_get_it_discarded`, `a_worker_that_alone_cannot_find_the_saved_graph_does_not_fail_a_job_whose_input_is_gone` and `a_worker_that_alone_cannot_find_the_programs_code_does_not_fail_the_job`.

**Cost.** A file that is really missing costs one more listing. The protocol has two more kinds of trouble, and a member's progress one more field.
