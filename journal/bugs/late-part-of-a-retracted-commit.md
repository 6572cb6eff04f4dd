# A part that a bucket finished copying after its commit was retracted failed the job

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A server was still copying a part when its commit was taken back, and finished once the output had been found empty. The job took the part for
another program's, and failed at its next commit. This has been shown in the state machines, and not on a server.

**Cause.** As for [a late marker](late-marker-of-a-retracted-commit.md), the job forgot the files of its earlier commits.

**Fix.** The ledger keeps the origins of their parts. A file that has one of them does not make the folder count as taken. The next commit finds it and is retracted, which removes it.

At first this applied to disks too, where the origin is only a size and a time. Another program's file of any name and content was then removed if it had those of a retracted part, as it may where times are whole seconds.
A link cannot be made once its source is gone, so nothing on a disk counts as late now.

**Test.** `a_part_of_a_retracted_commit_that_a_bucket_finishes_late_is_removed_and_fails_no_job` and `anothers_file_on_a_disk_is_not_removed_for_having_the_size_and_the_time_of_a_retracted_part`.

**Cost.** Such a job writes its output a third time. A second retraction makes one more request for each published file.
