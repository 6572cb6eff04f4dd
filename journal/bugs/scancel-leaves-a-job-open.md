# `scancel` of a batch job that does not run leaves its job open

**Harm:** later batch jobs are refused their output or their id. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After `scancel` of a suspended batch job, its output stayed claimed. After `scancel` of a named job that waited to be run again, a corrected job of that name was refused despite `--retry`.

**Cause.** `deploy/slurm/lockstep.sbatch` cancels in its trap for SIGTERM, which a suspended script never runs. Its search for abandoned jobs passes over the id that it is about to submit.

**Fix.** Every job has a note with its batch job and cluster. The next batch job cancels each open job whose batch job is gone: those of its store, one of its own name only if `--retry` is refused otherwise, and one of another store that claims its output's folder. The trap asks `squeue` again if that fails.

**Test.** `test_scancel_frees_the_output_of_a_suspended_job` and `test_scancel_frees_the_id_of_a_job_that_waits`.

**Cost.** Nothing runs after Slurm's SIGKILL, so the claim stays until that next batch job. For an output in a bucket, it must have the same store.
