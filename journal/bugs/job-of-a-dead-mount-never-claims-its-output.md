# A job that was submitted on a dead or hung mount stayed queued after the disk was back

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fixes for vanishing mounts.

**How it showed.** Found during the fixes. The output's mount was dead or hung at the submission. Once it was sound again, the job still said that its disk was missing.

**Cause.** Two fixes met. [Such a job knows its disk only by the mount point](job-submitted-on-a-dead-mount-lands-in-the-bare-point.md), and
[the folder of claims is made only through a folder of a known identity](stray-claim-vouches-for-a-bare-mount-point.md), which that job never had.

**Fix.** For such a job, the identity of whatever is mounted at the point is taken just before the folder is made. A bare point is still refused.

**Test.** `a_folder_of_claims_is_made_on_whatever_is_mounted_at_a_point_but_not_in_a_bare_one`.

**Cost.** None.

**The tests today.** `a_folder_of_claims_is_made_on_whatever_is_mounted_at_a_point_but_not_in_a_bare_one` has become `under_a_mount_that_keeps_coming_and_going_no_call_acts_on_the_bare_point`.
