# An upgrade fails an open job whose input is away for a moment, or has gained a file

**Harm:** a confirmed job fails. **Status:** fixed. **Found by:** a tester of operations.

**How it showed.** Jobs were queued under eff07101. When a coordinator of this version started, each failed within seconds if its folder or one of its files was away, or if the folder had a further file.
After a restart without an upgrade, the same jobs waited for their files and were done.

**Cause.** A build cannot use another's listing, so the coordinator lists the input again. It took every error and every difference for a refusal, since the log's fingerprint does not say which files are the job's.

**Fix.** The names are read from the beginning of the earlier listing, which all builds encode alike. Files that have been added are left out, and the job stays queued while any is missing or may not be read.
If there are no names, it waits while there are fewer files than the fingerprint counts. If there are more, it takes those that have been there longest, provided that they make an input. Without that condition, a job waited for a file that the guess had left out. The new listing must still have that fingerprint.

**Test.** `a_job_that_a_recent_release_has_queued_waits_for_an_input_that_is_away`, `a_job_whose_listing_is_another_builds_waits_for_files_that_are_away`, `an_input_that_is_listed_again_has_the_files_of_the_earlier_listing_and_no_others` and `test_a_job_whose_listing_is_gone_reads_its_own_files_or_is_held`.

**Cost.** The first four fields of a listing must keep their encoding.

**Later.** A job without names still failed if a file had been added and one of its own touched after that, since only a sum of hashes is left. It is now held, and `resume` takes the present files.
