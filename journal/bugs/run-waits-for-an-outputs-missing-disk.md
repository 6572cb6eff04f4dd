# `run` waited for ever if its output lay under a line of `/etc/fstab` without its disk

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A cloud machine listed a disk at `/mnt` that it did not have, and a run with its output under `/mnt` stayed queued.

**Cause.** [An earlier fix](queued-job-publishes-into-a-bare-mount-point.md) made every job wait for such a mount. That suits a lasting cluster whose
machine is still starting, but not a command that somebody waits for.

**Fix.** A command that starts a cluster for one job looks at the table before it submits, and fails with the mount point and the remedy.

**Test.** `a_run_refuses_an_output_in_a_mount_point_whose_disk_is_missing`.

**Cost.** A run that starts before its output's disk is mounted must be started again.

**The tests today.** `a_run_refuses_an_output_in_a_mount_point_whose_disk_is_missing` has become `every_command_refuses_a_path_whose_listed_disk_is_missing_unless_it_is_told_to_ignore_that`.
