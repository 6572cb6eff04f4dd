# A Python job on a lasting cluster waited for ever if its output lay under a line of `/etc/fstab` without its disk

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. After `lockstep.connect`, a job or `prepare` with such an output stayed queued. A script shows no progress, so it never said why.

**Cause.** [The first fix](run-waits-for-an-outputs-missing-disk.md) covered only the commands that start a cluster of their own.

**Fix.** `submit` and `prepare --store` look at their machine's table too, if Python drives them. A mount that only the coordinator's machine lacks is still awaited, as any outage of the output is, and the job's status says so.

**Test.** `a_python_job_refuses_an_output_in_a_mount_point_whose_disk_is_missing`.

**Cost.** Python cannot send an output to a disk that the cluster has, if its own machine lists that disk and lacks it.

**The tests today.** `a_python_job_refuses_an_output_in_a_mount_point_whose_disk_is_missing` has become `every_command_refuses_a_path_whose_listed_disk_is_missing_unless_it_is_told_to_ignore_that`.
