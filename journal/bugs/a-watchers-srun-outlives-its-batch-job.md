# A watcher's `srun` outlived its batch job

**Harm:** a process that lingers, and a test that failed now and then. **Status:** fixed. **Found by:** a developer, in a run of CI.

**How it showed.** After `scancel`, `test_no_coordinator_of_a_later_batch_job_may_found_the_store` once found a process of the batch job left for more than 5 s. The batch job's log later got "Timed out waiting for job step to complete". Fourteen more tries did not repeat it.

**Cause.** The log shows that the process was a watcher's `srun`, which had not heard of its task's end. The script's last SIGTERM only makes `srun` wait for that. Why the news was lost is not known.

**Fix.** The script kills the watchers' `srun` when it exits. Their steps are meant to outlive those, and Slurm ends them with the batch job.

**Test.** The same test, which is unchanged. No test forces the race, so the fix rests on the log. All tests of Slurm pass with it, as did 28 such cancellations.

**Cost.** None.
