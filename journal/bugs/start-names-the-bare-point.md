# A remount while a job claimed its output could have the job done in the bare mount point

**Harm:** lost data. **Status:** fixed. **Found by:** the tester of the operator's tools.

**How it showed.** The output's disk was remounted every few milliseconds while jobs were submitted, and was unmounted when they wrote. Of 210 jobs, 18 were done in the bare point.

**Cause.** A job's start records the identity of the folder above its output. That was taken by name after the claim, so it could be the bare point's, or run on from the disk into the folders above it.
In a later outage the disk then seemed to be in sight, and the job claimed its output again.

**Fix.** The identity is taken from an open folder that holds the job's claim, and each folder above must lead to the one before it. Otherwise the claim is made again.

**Tests.** `a_folder_that_holds_a_claim_is_never_identified_with_the_folders_of_its_bare_point` and `a_jobs_start_does_not_name_the_bare_mount_point_as_its_outputs_folder`.

**Cost.** None.

**The tests today.** `a_folder_that_holds_a_claim_is_never_identified_with_the_folders_of_its_bare_point` has become `under_a_mount_that_keeps_coming_and_going_no_call_acts_on_the_bare_point`.
`a_jobs_start_does_not_name_the_bare_mount_point_as_its_outputs_folder` has become `no_claim_gets_into_the_bare_mount_point_whenever_its_disk_is_remounted`.
