# The report of `run` called a job failed that was done or still open

**Harm:** a broken promise. **Status:** fixed. **Found by:** a tester who read the code.

**How it showed.** After SIGTERM, or for a changed input, `run --store --report` wrote `failed`.

**Cause.** The command made up that state whenever it stopped following the job.

**Fix.** The report keeps the job's own state, and its `reason` says why the command failed.

**Test.** `the_report_of_run_has_the_state_of_a_job_that_is_done_or_left_open`.

**Cost.** None.
