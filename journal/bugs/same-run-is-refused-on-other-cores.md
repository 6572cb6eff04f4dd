# The same `run` did not resume its job on a machine with another number of cores

**Harm:** other promise. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. A `run` with `--store` and `--job-id`, and without `--workers`, got SIGTERM on 4 cores. On 2 or 6 cores the same command said that the job exists with other options, and advised another id.

**Cause.** `run` writes the number of workers that fit the machine into the job's options, which must be the same in every submission.

**Fix.** If such a run is refused, it asks for the earlier job's number of workers, and submits again with that. If the job is open and the machine fits fewer workers than it can go on with, the command says which `--workers` to add.

**Test.** `run_resumes_on_a_machine_that_fits_fewer_workers_or_says_how_many_to_ask_for` and `run_gives_its_finished_job_on_a_machine_that_fits_fewer_workers`.

**Cost.** None for a run that is not refused. The first fix [left the job short of memory on a machine with more cores](run-on-more-cores-fails-its-job.md).
