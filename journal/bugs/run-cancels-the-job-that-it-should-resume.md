# `run --store --job-id` cancelled its job if a worker could not start, or the machine shut down

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. After a reboot, the same command was run before its scratch disk was mounted. The workers gave up, and `run` cancelled the job, which deleted its checkpoints and spent its id. SIGTERM did the same.

**Cause.** `run` cancelled its job whenever it had to stop. That frees the output of a job whose store is about to go, but this store lasts.

**Fix.** A run that has both options cancels its job only for Ctrl-C. Otherwise it exits with 1, and says that the same command resumes the job.

**Test.** `run_on_a_kept_store_leaves_its_job_open_until_ctrl_c`.

**Cost.** Such a job keeps its claim on the output until it is resumed or cancelled. The run's report says `failed`, and its reason says that the job is still open.
