# SIGTERM to a Ray driver cancelled its job and deleted the checkpoints

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A driver that got SIGTERM, as on a preempted machine, cancelled its job, and the job's id could not be used again. After
SIGKILL the job resumed.

**Cause.** Ray turns SIGTERM into `SystemExit`, and the client took every exception for Ctrl-C.

**Fix.** Only `KeyboardInterrupt` cancels a job on a running cluster. After any other exception the job keeps its tables and its temporary
output, unless it is known to have ended or to have been refused.

**Test.** `test_a_python_that_ends_without_ctrl_c_leaves_its_job_and_its_table`.

**Cost.** An exception from a signal handler, such as a timeout, now leaves the job running. A note on the exception names the job.
