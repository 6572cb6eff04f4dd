# A launcher can found a second store on a node that lacks the disk

**Harm:** jobs are confirmed in a store that the disk later hides. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** By the code, each new batch job and each `lockstep.ray.start` let both of its coordinators found the store, although it existed.

**Cause.** The launchers took each of their own first starts for that of the cluster.

**Fix.** A launcher founds a store only when told to, as `coordinator` does. The first fix went by whether the launcher's own machine saw a store, but one that lacks the disk sees what it sees at a first start.

**Test.** `test_a_later_batch_job_founds_no_store_in_a_bare_mount_point` and `test_a_coordinator_may_found_a_store_only_when_told_to`.

**Cost.** A first start in a folder needs `LOCKSTEP_CREATE_STORE=1`, or `create_store=True`.
