# A Python job that was queued during an upgrade failed for want of its code

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The job had been submitted to `fceaff3`, and the next build failed it with `cannot fetch the program's code`. A compiled library is meant to outlive a build.

**Cause.** The file of a program's code [got a prefix](users-later-file-is-swept.md), while the log's format stayed the same.

**Fix.** If the file is missing, it is looked for under its earlier name.

**Test.** `code_that_an_earlier_version_has_uploaded_is_found`.

**Cost.** A file with the earlier name stays after its job has ended, since it cannot be told from a user's.

**The tests today.** `code_that_an_earlier_version_has_uploaded_is_found` has become `a_store_of_any_release_keeps_its_ended_jobs_and_finishes_its_open_ones`.
