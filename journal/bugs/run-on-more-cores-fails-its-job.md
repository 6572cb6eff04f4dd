# The same `run` on a machine with more cores failed its job, or waited for ever

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fixes.

**How it showed.** A regression of [an earlier fix](same-run-is-refused-on-other-cores.md). A `run` with 1 GiB and one core got SIGTERM, and was repeated with 1 GiB and eight cores. The job failed for want of memory, or stayed paused if it had a checkpoint.

**Cause.** `run` divided the machine among the two workers that fit before it learnt that the job has one. The job thus got half of the memory.

**Fix.** Before it starts its cluster, such a run reads the log, and starts no more workers than its open job has. If it cannot read the log within 15 s and then proves to have started too many, it stops and says which `--workers` to add.

**Test.** `run_divides_a_machine_that_fits_more_workers_among_those_of_its_open_job`.

**Cost.** A `run` with `--store` and `--job-id`, and without `--workers`, reads the log once more before it starts.
