# A write that was tried again never synced the folders that its first try had made

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** It was suspected from the code. If the write that made an output's parent folders failed, or its process died, the next try found the folders there. A power cut could then take the whole output of a job that was done.

**Cause.** A write synced the directories above its store's root only as far as it had made them itself.

**Fix.** A store's first write syncs every directory above the root, up to the root of its file system. So does the first write after any that had to make the root.

**Test.** `a_retry_syncs_the_directories_that_a_failed_write_has_made`. No power was cut.

**Cost.** A few more syncs for each folder that a process writes to.
