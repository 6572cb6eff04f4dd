# A launcher can found a second store on a node that lacks the disk

**Harm:** jobs are confirmed in a store that the disk later hides. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** By the code, each new batch job and each `lockstep.ray.start` let both of its coordinators found the store, although it existed.

**Cause.** The launchers took each of their own first starts for that of the cluster.

**Fix.** Neither lets a coordinator found a store that the launcher's own machine sees.

**Test.** `test_no_coordinator_of_a_later_batch_job_may_found_the_store` and `test_no_coordinator_may_found_a_store_that_the_driver_sees`.

**Cost.** None.

**What is left.** The launchers take no option for a first start. If the launcher's own machine lacks the disk, and neither `/etc/fstab` nor a note names it, nothing tells that from a first start. `test_a_later_batch_job_founds_no_store_in_a_bare_mount_point` is expected to fail.
