# One passing I/O error just before the commit failed a job that had computed everything

**Harm:** lost data. **Status:** fixed.

**How it showed.** `ESTALE` from the output folder, or from the target of a link in the input, failed the job. So did a link whose target
had been deleted since it was read.

**Cause.** Both looks turned every error into a refusal, and the last check of the input could not list a folder with a dangling link.

**Fix.** Both errors are sorted like any other, so a stale mount is an outage. If the input can no longer be listed, its files are looked at
one by one, and those that are gone are passed over.

**Test.** `a_stale_mount_or_a_deleted_input_just_before_the_commit_fails_no_job`. The original reproduction gives the error for two seconds in
each process. The input is now checked in a new process for each try, so there the error never passes and the job rightly waits. The test
ends the error for all processes at once.

**Cost.** None.
