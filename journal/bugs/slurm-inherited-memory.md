# On Slurm, workers got the memory of the batch job that had called `sbatch`

**Harm:** other promise. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. A driver with `--mem=100` submitted the script with `--mem 0`, and the job failed as too large. If the driver named its memory by core and the script's
allocation by node, no step could start.

**Cause.** `sbatch` passes its caller's environment on, and Slurm replaces only the variable for the amount that the new allocation names.

**Fix.** The script asks Slurm which amount that is, and drops the other variables.

**Test.** `test_workers_do_not_get_the_memory_of_the_batch_job_that_called_sbatch`.

**Cost.** One call of `scontrol` at the start. If it fails, the variables are believed as before.
