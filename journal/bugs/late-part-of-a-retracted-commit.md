# A part that a bucket finished copying after its commit was retracted failed the job

**Harm:** starting over. **Status:** fixed.

**How it showed.** Found during the fixes. A server was still copying a part when its commit was taken back, and finished once the output had been found empty. The job took the part for
another program's, and failed at its next commit. This has been shown in the state machines, and not on a server.

**Cause.** As for [a late marker](late-marker-of-a-retracted-commit.md), the job forgot the files of its earlier commits.

**Fix.** The ledger keeps the origins of their parts. A file that has one of them does not make the folder count as taken. The next commit finds it and is retracted, which removes it.

**Test.** `a_part_of_a_retracted_commit_that_a_bucket_finishes_late_is_removed_and_fails_no_job`.

**Cost.** Such a job writes its output a third time. A second retraction makes one more request for each published file.
