# A job outlived the cancellation of a batch job that was waiting after a requeue

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The job kept its output folder, and the store's next batch job ran it.

**Cause.** Only the script cancels, and Slurm runs none for a batch job that is pending.

**Fix.** Before it starts any worker, the script cancels each open job that is named after a batch job which Slurm no longer lists. It also catches SIGTERM from its start. The first fix [missed the job if the coordinators were late](slurm-late-coordinator-cancels-nothing.md).

**Test.** `test_the_next_batch_job_cancels_a_job_whose_batch_job_was_cancelled_while_it_waited`.

**Cost.** The output folder is freed only when the store's next batch job begins.
