# Root could not restore an emptied store

**Harm:** the manual's restore is refused. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Root's restore into the store's emptied folder was refused as another user's. From a bucket into a new folder, all files were root's. A disk's `lost+found` ended both a backup and a restore.

**Cause.** The destination was checked like a new store, a bucket keeps no owner, and every name counted as content.

**Fix.** Root takes the folder for the time of the copy if it is the store's place or its owner's, and then gives it back. The mark of a backup names the owner. `lost+found` is passed over.

**Test.** `test_a_store_that_root_restores_belongs_to_its_user`, `test_root_puts_no_backup_into_a_strangers_folder`, and `the_top_of_a_disk_can_be_backed_up_and_restored_and_keeps_its_mode`.

**Cost.** None.
