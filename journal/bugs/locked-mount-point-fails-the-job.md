# A job failed while its output's disk was unmounted, if its user could not enter the bare mount point

**Harm:** starting over. **Status:** fixed. **Found by:** the tester of the operator's tools.

**How it showed.** The cluster ran as a plain user, and the bare point was root's with mode 700. A job that had computed everything failed after two minutes, and a queued one 12 s after a takeover. With mode 755 both waited.

**Cause.** Every look below the point was denied, and a denial was a refusal and no absence.

**Fix.** A directory's count of links shows whether it has any other in it, even to a user who may not enter it. A staging folder or a folder of claims below such an empty directory is missing, which is an outage.
A leader asks that before a refusal fails a claim or a publication. Rights that have been taken from a folder in use still give a refusal.
So does a locked point that has folders in it, since a worker cannot tell it from that.

**Tests.** `an_anchored_store_in_a_bare_mount_point_that_may_not_be_entered_is_waited_for` and `a_job_outlasts_an_unmounted_disk_whose_bare_point_may_not_be_entered`.

**Cost.** On a file system that gives every directory two links, a job waits instead of failing if its user loses the right to enter a folder above the output.
