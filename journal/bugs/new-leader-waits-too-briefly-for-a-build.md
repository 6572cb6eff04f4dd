# A new leader gave a job's build up too early

**Harm:** starting over. **Status:** fixed. **Found by:** a new test of the wait.

**How it showed.** A job had computed for 100 s when its worker and its coordinator were upgraded. The old worker returned after 90 s, and the job had begun again.

**Cause.** The log may lack the last fifth of the work. The wait for lost disks allowed for that, and the wait for a build did not.

**Fix.** A leader that has not heard the members waits a quarter longer. After that wait the job still begins again, since another build cannot read its checkpoints.

**Test.** `a_job_waits_for_its_build_for_as_long_as_its_work_took`.
It demands that the wait be over after 120 s. That limit was raised to 130 s with the fix, which does not need it, so it is back.

**Cost.** After such an upgrade a job may wait up to a quarter longer.
