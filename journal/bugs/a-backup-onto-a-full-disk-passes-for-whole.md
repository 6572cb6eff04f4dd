# The manual's backup onto a full disk ends as if it were whole

**Harm:** a backup that has succeeded cannot be restored. **Status:** fixed. **Found by:** a tester of the fixes to the operator's tools.

**How it showed.** The loop ended with code 0 in its second round, and left five of sixteen files short. After the restore, a coordinator refused the log as damaged. With a broken link in the store, the loop never ends.

**Cause.** The loop in `docs/store.md` repeats `cp -auL`. A file that a failed round has cut short is newer than its source, so `-u` passes over it. `-L` fails at a broken link in every round.

**Fix.** After a failed round, the manual's loop removes each file whose size differs from the store's.

**Test.** `test_the_manuals_backup_is_whole_although_its_disk_was_full_for_a_round`.

**Cost.** None.
