# A launcher can found a second store on a node that lacks the disk

**Harm:** jobs are confirmed in a store that the disk later hides. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** By the code, each new batch job and each `lockstep.ray.start` let both of its coordinators found the store, although it existed.

**Cause.** The launchers took each of their own first starts for that of the cluster.

**Fix.** Neither lets a coordinator found a store that the launcher's own machine sees.

**Test.** `test_no_coordinator_of_a_later_batch_job_may_found_the_store` and `test_no_coordinator_may_found_a_store_that_the_driver_sees`.

**Cost.** None.

**What is left.** If the launcher's own machine lacks the disk, and neither `/etc/fstab` nor a note names it, the launcher and its coordinators see exactly what they see at a first start.
Every coordinator leaves such a note if it can, so this takes a user whose home on that machine has never seen the store served.
Only the user can tell the two cases apart. `coordinator` demands `--create-store` for that reason, but the manual promises that a launcher's first start takes no option, and batch jobs that may run together each need a new store.
An empty folder on the root file system is no sign either, since a first start in a temporary folder has one too.
`test_a_later_batch_job_founds_no_store_in_a_bare_mount_point` is expected to fail.
