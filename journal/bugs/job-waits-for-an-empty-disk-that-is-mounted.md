# A job that was submitted before its output's disk was mounted waited for ever if that disk was empty

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A job rightly waited for a new, empty export that `/etc/fstab` listed. After a reboot the export was
mounted, but the job stayed queued and asked for its disk to be mounted again.

**Cause.** [The submission's landmark](queued-job-publishes-into-a-bare-mount-point.md) was the bare mount point, and the empty mount passed for a stand-in.

**Fix.** A folder has no identity while it lies in a listed mount point without its disk, so it cannot become a landmark.

**Test.** `a_bare_mount_point_is_not_taken_for_an_outputs_disk`.

**Cost.** The tables of mounts are read a few more times for each job.

**The tests today.** `a_bare_mount_point_is_not_taken_for_an_outputs_disk` has become `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there`.
