# A restore failed a job whose input lay in the store

**Harm:** a job fails for a change that nobody made, at worst after all its work. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After the manual's restore, three kinds of job failed instead of being held: one whose input in a bucket got another ETag, one that named an earlier result by its path, and a queued one with over 1 GiB or 8,192 files.

**Cause.** The look for such jobs skipped buckets, and stores that have only the cluster's own folders. It also made only the check that comes before a commit, while a reader goes by change times too.

**Fix.** A store with the mark of a backup is always looked at, and a bucket like a folder. There the job's listing counts too, since a later tester came in by a `list:` outside the store. A job without a saved graph must also pass the reader's check.

**Test.** `a_restore_that_gives_an_input_in_a_bucket_another_version_holds_its_job`, `test_a_restore_holds_a_job_that_names_a_result_in_the_store_by_its_path`, and `test_a_restore_holds_a_job_whose_input_is_too_large_to_have_been_hashed`.

**Cost.** A coordinator on a bucket that also holds other files reads the log twice at its start, as on such a folder.
