# One passing I/O error just before the commit failed a job that had computed everything

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** `ESTALE` from the output folder, or from the target of a link in the input, failed the job. So did a link whose target
had been deleted since it was read.

**Cause.** Both looks turned every error into a refusal, and the last check of the input could not list a folder with a dangling link.

**Fix.** Both errors are sorted like any other, so a stale mount is an outage. If the input can no longer be listed, its files are looked at
one by one, and those that are gone are passed over. Each try at the input was at first made in a new process, which never got past a
fault of the first few calls in every process. In an outage an inspector now tries for as long as that has lasted, up to 30 s.

**Test.** `a_stale_mount_or_a_deleted_input_just_before_the_commit_fails_no_job`.
`an_input_whose_first_looks_fail_in_every_process_is_listed_in_the_end` shows that an inspector tries again.

**Cost.** None.
