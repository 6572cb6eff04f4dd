# A job that was submitted while its output's mount was dead or hung was done in the bare mount point

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. The output's mount gave errors or no answer when a job was submitted, and `/etc/fstab` did not list it. The operator unmounted it to mount it afresh.
The job was done in the mount point meanwhile, and its output was gone when the disk was back.

**Cause.** The search for [the landmark](queued-job-publishes-into-a-bare-mount-point.md) went up at any error, and so found a folder above the mount point, which is always in sight. A disk that hung gave no landmark at all.

**Fix.** Unless the output's own parent has been identified, the coordinator looks its mount up in the kernel's table, which needs no disk. If no folder on that mount has been identified, the point is the landmark,
and the job waits while nothing is mounted there. Turning the submission away was rejected, since a standby whose mount is sound can run the job.

**Test.** `a_job_that_is_submitted_while_its_mount_is_dead_or_hangs_is_not_done_in_the_bare_mount_point` (machines) and `the_point_above_a_path_is_found_whether_or_not_the_path_exists`.

**Cost.** Such a job also waits under a leader that has the folder without a mount there, as the file server does, or under an older release, unless it has its claim. Making its staging folder, which the status names, lets it go on.

**The tests today.** `the_point_above_a_path_is_found_whether_or_not_the_path_exists` has become `under_a_mount_that_keeps_coming_and_going_no_call_acts_on_the_bare_point`.
