# Root's commands lock a group out of a store whose folder is root's

**Harm:** every later job fails. **Status:** fixed. **Found by:** a tester of the fixes to the operator's tools.

**How it showed.** A store's folder belonged to root and to the cluster's group, with mode 2770. Root submitted the first job, and so made `jobs/` with mode 755. Later jobs failed with "Permission denied".

**Cause.** `owner_of` in `crates/store/src/folder/owner.rs` passes over a directory that is root's, so root's umask decides what the group may do.

**Fix.** What root makes at the top of a store that it shares with a group goes to the owner of the log.

**Test.** `test_a_job_that_root_submits_harms_no_later_one_in_a_groups_store`.

**Cost.** None.
