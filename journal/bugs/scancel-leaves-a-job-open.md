# `scancel` of a batch job that does not run leaves its job open

**Harm:** later batch jobs are refused their output or their id. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** After `scancel` of a suspended batch job, its output stayed claimed. After `scancel` of a named job that waited to be run again, a corrected job of that name was refused despite `--retry`.

**Cause.** `deploy/slurm/lockstep.sbatch` cancels in its trap for SIGTERM, which a suspended script never runs. Its search for abandoned jobs passes over the id that it is about to submit.

**Test.** `test_scancel_frees_the_output_of_a_suspended_job` and `test_scancel_frees_the_id_of_a_job_that_waits`, in `tests/operations/test_slurm.py`, are expected to fail. No fix has been tried yet.
