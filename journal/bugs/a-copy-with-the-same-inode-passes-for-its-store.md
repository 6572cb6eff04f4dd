# A copy on another file system passes for its store if their inode numbers agree

**Harm:** a copy's cluster takes up the live cluster's jobs and outputs. **Status:** fixed. **Found by:** a tester of the fixes to the operator's tools.

**How it showed.** `store migrate` accepted a copy of an old store on a second file system of the same kind, and held none of its jobs. It used to refuse that copy. A snapshot keeps inode numbers too.

**Cause.** `is_same_folder` in `crates/store/src/cluster.rs` compares the inodes of `log/`, but not their devices.

**Fix.** Two paths lead to one store only if the device is the same too.

**Test.** `test_a_copy_on_another_file_system_is_not_migrated_as_the_original`.

**Cost.** None.
