# An upgrade fails an open job whose input is away for a moment, or has gained a file

**Harm:** a confirmed job fails. **Status:** open. **Found by:** a tester of operations.

**How it showed.** Jobs were queued under eff07101. When a coordinator of this version started, each failed within seconds if its folder or one of its files was away, or if the folder had a further file.
After a restart without an upgrade, the same jobs waited for their files and were done.

**Cause.** A build cannot use another's listing, so the coordinator lists the input again. It took every error and every difference for a refusal, since the log's fingerprint does not say which files are the job's.

**Fix.** The names are read from the beginning of the earlier listing, which all builds encode alike. Files that have been added are left out, and the job stays queued while any is missing or may not be read.
If there are no names, it waits while there are fewer files than the fingerprint counts. The new listing must still have that fingerprint.

**Test.** `a_job_that_the_newest_release_has_queued_waits_for_an_input_that_is_away`, `a_job_whose_listing_is_another_builds_waits_for_files_that_are_away` and `an_input_that_is_listed_again_has_the_files_of_the_earlier_listing_and_no_others`.

**Cost.** The first four fields of a listing must keep their encoding. The fingerprint stays stricter than a listing, so a job still fails in two cases.
A large input's fingerprint has each file's change time, which renaming that very file alters. And an added file cannot be told apart without the names, which are not read from a migrated store, or for a prepared graph or one in WebGraph's format.

**What is left.** In both cases only a sum of hashes is left, which cannot show that the job's own files are unchanged. `test_a_job_whose_listing_has_no_names_ignores_an_added_file` is expected to fail. The case of the renamed file was not run.
