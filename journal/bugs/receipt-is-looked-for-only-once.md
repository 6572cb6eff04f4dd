# After a restore, a job that was done failed if its output's disk was mounted late

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. The store was put back to a copy from while the job ran, and the output's disk was mounted a
second after the coordinator had started. The job computed again, and failed because its own finished output was in the way.

**Cause.** The leader looked for [the receipt](done-job-fails-when-the-log-loses-its-end.md) once, when it inherited the job, and took any
error for its absence. That included the missing marker in a bare mount point, and a bucket's passing refusal.

**Fix.** The search goes on while the output's disk is out of sight, and bears refusals for 10 s. It begins anew when the job is about to
fail, and the failure waits for it. So a job whose input has been deleted since its end is done again too.

**Test.** `a_restored_job_is_done_again_although_its_output_is_mounted_late`,
`a_restored_job_that_would_fail_waits_for_the_disk_that_may_have_its_receipt` and
`a_restored_job_is_done_again_although_its_receipt_is_refused_for_a_moment`.

**Cost.** An inherited job that is to fail while its output's storage is down or unmounted shows as paused and keeps its workers for up to
15 minutes, instead of 10 s. At first [a standby prolonged that](standby-prolongs-the-wait-of-a-failure.md). It can be cancelled meanwhile. If the storage refuses, the failure comes about 10 s later.
