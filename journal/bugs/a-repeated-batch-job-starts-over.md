# A batch job that is repeated with `--retry` cancels its job and starts over

**Harm:** all checkpoints of a job are lost. **Status:** fixed. **Found by:** a tester of the fixes to the operator's tools.

**How it showed.** A batch job with `--no-requeue` lost its first node. The same command, with the `--job-id` and `--retry` of a nightly script, cancelled the open job and ran it from superstep 0. It used to resume from the checkpoint.

**Cause.** `cancel_abandoned_jobs` in `deploy/slurm/lockstep.sbatch` cancels the job of its own name whenever `--retry` is given, even if it asks for the same and nobody has cancelled its batch job.

**Fix.** The script submits first, and cancels an abandoned job of its own name only if that is refused.

**Test.** `test_a_batch_job_that_is_repeated_with_retry_carries_its_job_on`.

**Cost.** None.
