# After a change of leader, a queued job wrote its output into a bare mount point

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A job was queued, and the coordinator's machine came back from a reboot without the output's disk.
The job made its folders in the mount point and was done there. Its output was gone once the disk was mounted again.

**Cause.** The identity of the output's disk was logged only with the job's start. For a queued job, a new leader claimed the output afresh,
and a claim makes the folders above it.

**Fix.** The submission's entry has a *landmark*: the identity of the nearest folder above the output that exists. A leader claims the output
and lists the input only while that is in sight, or the job's claim or staging folder is there. The search for a receipt goes by it too. A job
also waits while the coordinator's `/etc/fstab` lists a mount above its output that is missing, which covers one that is submitted meanwhile.

**Test.** `a_new_leader_does_not_claim_a_queued_jobs_output_in_a_bare_mount_point` and
`no_output_is_begun_in_a_mount_point_that_the_machine_lists`.

**Cost.** A few more looks at the output's disk for each job. The entry of a submission has a new field: older logs are still read, but an
older release refuses a log that has it. A queued job whose disk is gone for good waits until its staging folder is made or it is cancelled.
An output under a mount point that `/etc/fstab` lists and that is not mounted needs that line removed or marked `noauto`.

**The tests today.** `no_output_is_begun_in_a_mount_point_that_the_machine_lists` has become `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there`.
