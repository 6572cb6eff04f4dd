# One worker whose mount turned read-only failed the job

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs; who found the further case during the fixes is not recorded.

**How it showed.** The store was remounted read-only for one member. Its next upload failed the job, which deleted the
checkpoints. Found during the fixes: so did a worker that could not see or read an input file, or could not start a user's binary.

**Cause.** Every refusal by storage was `Trouble::Fatal`, which fails a job on one member's word.

**Fix.** These are now `Trouble::Refused`, and evict the worker. The job fails if most machines are refused, if eight attempts in
a row each find another, or if it has not loaded and cannot spare the worker. A refusal counts until the next checkpoint is in the
store.
An input file fails the job at once if the coordinator cannot read it either.

**Test.** `workers_that_storage_refuses_are_replaced_while_they_are_a_minority`,
`the_only_worker_of_a_job_is_refused_without_failing_it` and
`a_refusal_of_all_members_fails_a_loading_job_at_once_and_one_that_follows_a_file_soon`. The simulator deals this fault too.

**Cost.** A new variant in the protocol. A file that no worker can read takes up to eight attempts to fail the job. A loaded job
on one lone worker pauses instead.
