# The manual's backup can be open to all, or miss that the log has grown

**Harm:** a private store can be read, or a backup does not fit its log. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The backup of a store with mode 0755 in a private folder had mode 0755, although the steps make it with 0700.
And with a file such as `coordinator.log` in `log/`, the loop ended although jobs had been logged during its round.

**Cause.** In `docs/store.md`, `cp -a "$store/."` gives the backup the mode of the store. `ls | tail -n 1` takes any name that sorts after the entries for the end of the log.

**Fix.** The loop copies the files that `find -L` lists, so the backup keeps its own mode, and a broken link no longer fails every round. It compares all names in `log/`.

**Test.** `test_the_manuals_backup_of_a_store_in_a_private_folder_is_private`, `test_the_manuals_backup_sees_the_log_grow_beside_another_file` and `test_the_manuals_backup_passes_over_a_broken_link_and_follows_a_sound_one`.

**Cost.** The backup has no empty folders.
