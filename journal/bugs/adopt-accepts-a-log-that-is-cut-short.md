# `store adopt` accepts a log that is cut short, in silence

**Harm:** confirmed jobs are lost without a word. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A copy lacked the end of its log, as after an interrupted restore. At the store's own URL a coordinator refused it and named the missing entry. `store adopt` exited with 0 and gave no warning, and the confirmed job was unknown afterwards.

**Cause.** `adopt` in `crates/node/src/admin.rs` deleted the beacons before it checked the log, since they may be newer than the copy. But the manual has them copied first, so that they prove the log's length.

**Fix.** The command checks the log against the beacons, as a coordinator does, and deletes them only afterwards.

**Test.** `test_adopt_tells_of_entries_that_the_copy_lacks`, in `python/tests/test_backups.py`.

**Cost.** A copy whose `coordinators/` was copied after its `log/` may be refused. Deleting that folder accepts the log as it is. A copy without that folder still has no evidence of its length.
