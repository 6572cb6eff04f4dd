# A line of `/etc/fstab` without its disk stopped stores that were in no danger

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Cloud machines often list a disk at `/mnt` that they do not have. `lockstep run` then failed if its temporary folder was
under `/mnt`, and a coordinator waited for ever although its store was on a disk that was mounted at `/mnt/data`.

**Cause.** [An earlier fix](stray-entry-hides-a-missing-mount.md) made the table count whatever lies in the mount point.

**Fix.** The table no longer counts against a temporary store, or against a path that lies on a further mount.

**Test.** `a_store_on_a_mount_below_a_missing_one_is_served` and `a_run_keeps_its_temporary_store_in_a_mount_point_whose_disk_is_missing`.

**Cost.** None.
