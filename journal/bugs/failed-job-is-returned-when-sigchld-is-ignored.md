# A Python that ignored SIGCHLD got a result for a job that had failed

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A job that was refused for a full output folder returned the earlier job's rows.

**Cause.** The client went by the exit status alone, which is 0 whenever the kernel has reaped the child.

**Fix.** Success needs a report that says `done`, or for other commands no complaint. The command restores SIGCHLD's default when it starts,
since it waits for children of its own.

**Test.** `test_a_failed_job_raises_in_a_python_that_ignores_sigchld`.

**Cost.** In such a Python, wrong usage that only the command notices is a `JobError`, and not a `UsageError`.
