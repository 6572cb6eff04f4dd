# A job failed while its output's disk was unmounted, if its user could not enter the bare mount point

**Harm:** starting over. **Status:** fixed. **Found by:** the tester of the operator's tools.

**How it showed.** The cluster ran as a plain user, and the bare point was root's with mode 700. A job that had computed everything failed after two minutes, and a queued one 12 s after a takeover. With mode 755 both waited.

**Cause.** Every look below the point was denied, and a denial was a refusal and no absence.

**Fix.** A directory's count of links shows whether it has any other in it, even to a user who may not enter it. A staging folder or a folder of claims below such an empty directory is missing, which is an outage.
A leader asks that before a refusal fails a claim or a publication. Rights that have been taken from a folder in use still give a refusal.

That alone failed for a point that had folders in it, and for a queued job whose input was on the same disk. So the leader also compares the point, which can be seen from outside, with the identity that the log has for the disk.
It waits for the disk before it lists the input, and before it holds a denial against a member. A publication knows only the count of links, and [bears a point that has folders in it for 15 minutes](publication-gives-up-behind-a-locked-point.md).

**Tests.** `an_anchored_store_in_a_bare_mount_point_that_may_not_be_entered_is_waited_for`, `a_job_outlasts_an_unmounted_disk_whose_bare_point_may_not_be_entered`,
`a_job_whose_members_are_denied_behind_a_bare_point_waits_for_its_disk` and `a_queued_job_does_not_look_for_its_input_while_its_output_lies_behind_a_locked_point`.

**Cost.** On a file system that gives every directory two links, a job waits instead of failing if its user loses the right to enter a folder above the output.

**The tests today.** `an_anchored_store_in_a_bare_mount_point_that_may_not_be_entered_is_waited_for` has become `an_anchored_store_that_cannot_be_reached_is_an_outage_and_one_that_cannot_be_written_is_refused`.
`a_queued_job_does_not_look_for_its_input_while_its_output_lies_behind_a_locked_point` was removed in `22e83a3`, with the code that [the output's token](../output-token.md) has replaced.
