# The manual's backup can be open to all, or miss that the log has grown

**Harm:** a private store can be read, or a backup does not fit its log. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** The backup of a store with mode 0755 in a private folder had mode 0755, although the steps make it with 0700.
And with a file such as `coordinator.log` in `log/`, the loop ended although jobs had been logged during its round.

**Cause.** In `docs/store.md`, `cp -a "$store/."` gives the backup the mode of the store. `ls | tail -n 1` takes any name that sorts after the entries for the end of the log.

**Fix.** None yet.

**Test.** `test_the_manuals_backup_of_a_store_in_a_private_folder_is_private` and `test_the_manuals_backup_sees_the_log_grow_beside_another_file`, which are expected to fail.

**Cost.** None.
