# A job that waited to claim its output was done in the bare mount point once that disk was unmounted

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. The output's disk was full or broken, so a job could not write its claim. The operator unmounted the disk to mend it. The job then ran and was done in the mount point, and its output was gone
when the disk was back. With the mount in `/etc/fstab`, the job stayed queued for good instead. A job that had lost its claim also failed at once if its disk was read-only just then.

**Cause.** [The look for the disk](queued-job-publishes-into-a-bare-mount-point.md) came once, and the write of the claim was then retried on its own. So was the making of the staging folder, which needs the claim's folder.

**Fix.** Each try begins with the disk, and looks for it again before and after the write, and once the output has been won. A claim that may have gone astray is deleted. If the staging folder cannot be made and the claim is missing,
the job claims again. A job that must renew its claim bears a read-only disk for 15 minutes.

**Test.** `a_claim_that_a_full_disk_holds_up_is_not_made_in_the_bare_mount_point` and `a_job_that_has_lost_its_claim_outlasts_a_disk_that_is_read_only_for_a_while` (machines).

**Cost.** Three more looks at the output's disk for each job.
