# `doctor` cannot check the workers of a paused job

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The guide advised `doctor` for a job that is paused because workers cannot reach each other. Its checkup stays queued until its
time limit.

**Cause.** A checkup is a job, a worker runs one job at a time, and a paused job keeps its workers.

**Fix.** A checkup borrows the halted members of paused jobs, and passes the queue to do so. Each such worker parks the job's executor and starts a second for the
checkup. The job stays paused until the checkup has ended. Making it yield would have thrown away what its members hold in memory.

**Test.** `a_checkup_can_try_the_workers_of_a_paused_job`, `a_checkup_borrows_the_workers_of_a_paused_job_which_keep_what_they_hold`.

**Cost.** The job may resume up to the checkup's time limit later. The checkup's process is not counted in the worker's `--memory`. Directives have one more field.
