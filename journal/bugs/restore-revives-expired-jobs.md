# A restore from a bucket revived every expired job

**Harm:** coordinators hold all jobs of the store's life for a retention. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After a backup to a bucket and a restore, all expired jobs were listed again.

**Cause.** Ages go by the times of the log's files, which a bucket cannot keep, and the backup left the snapshot out.

**Fix.** The backup has the snapshot, and its mark has the dates of the later entries. Those go into the log with the restore.

**Test.** `test_jobs_keep_their_ages_in_a_backup_whose_files_lose_their_times`, and `an_entry_keeps_its_first_date_through_any_number_of_copies`.

**Cost.** One entry of at most 50 KB for each restore.
