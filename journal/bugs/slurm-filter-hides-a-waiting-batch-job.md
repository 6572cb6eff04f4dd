# A user's filter for `squeue` made the next batch job cancel a job whose batch job only waited

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of [the fix for named jobs](slurm-named-job-outlives-scancel.md).

**How it showed.** With `SQUEUE_STATES` or `SQUEUE_PARTITION` in the user's environment, a batch job cancelled the job of a requeued one on the same store.

**Cause.** The script takes a batch job that `squeue` does not list to be gone. `squeue` takes filters from the environment, which `sbatch` passes on.

**Fix.** The script first unsets the variables of `squeue`, and those of `sinfo`, which lists its nodes.

**Test.** `test_the_users_filter_for_the_queue_does_not_make_a_waiting_batch_job_seem_gone`.

**Cost.** None.
