# A job failed, even after its last superstep, if the store lost or damaged its list of input files

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The guarantees admitted it for a rebuild. The check before the commit reads the same file, so one flipped
bit in it also failed a job that had lost no worker and had computed its whole answer.

**Cause.** The list was the one saved file that nothing made again.

**Fix.** The log has a fingerprint of the listed files. Without the list, the check before the commit compares the input with that. A member that cannot read
the list says so, and the coordinator lists the input again, writes the list if the fingerprint is the same, and begins another attempt. A fingerprint
does not say which files were the job's, so [the list also has a copy](lost-list-of-input-files-and-an-added-file-fail-the-job.md).

**Test.** `a_damaged_or_missing_list_of_input_files_is_made_again_for_a_rebuild`,
`a_damaged_or_missing_list_of_input_files_does_not_keep_a_job_from_its_commit` and
`a_changed_input_fails_a_job_clearly_although_its_list_of_input_files_is_damaged_or_missing`. They replace a test that expected the rebuild to fail.

**Cost.** A member can report one more kind of trouble, so the protocol changes.
