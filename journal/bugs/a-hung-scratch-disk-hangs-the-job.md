# One worker whose scratch disk hung held its job up for ever

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A worker's call to create a scratch file blocked. Its other threads went on reporting, so the job stayed
`loading`.

**Cause.** Nothing timed the calls to scratch.

**Fix.** They are timed like calls to a folder. After twelve failure timeouts in one, the executor reports that its machine is
unfit, and ends.

**Test.** `a_job_goes_on_without_a_worker_whose_mount_or_scratch_disk_hangs`

**Cost.** None.
