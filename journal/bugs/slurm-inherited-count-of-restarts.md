# On Slurm, a requeue cancelled the job if `sbatch` had been called from a requeued batch job

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. A driver that had been requeued once submitted the script. The first requeue of that batch job cancelled its job, and `scancel` left the job open.

**Cause.** The script tells a requeue from `scancel` by comparing Slurm's count of restarts with `SLURM_RESTART_COUNT`. Slurm does not set that variable in a first run, so the driver's value came through.

**Fix.** If the variable is set, the script asks Slurm at its start, and drops the variable if the batch job is running and has never been restarted.

**Test.** `test_the_restarts_of_the_batch_job_that_called_sbatch_do_not_count`.

**Cost.** One more call of `squeue` in a run that has the variable. If that call fails, the variable is believed as before.
