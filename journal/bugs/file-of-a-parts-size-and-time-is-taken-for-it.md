# A job that had lost its staging marked or removed a file of other content, if that had its part's size and time

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A published part was replaced by as many zeros with the same time, and the staging was deleted. If all parts were in the output, the job wrote `_SUCCESS` and was done. Otherwise it removed that file.
Where a disk keeps whole seconds, another job's part can have that size and time by chance.

**Cause.** On a disk a part's [origin](retraction-removes-an-equal-jobs-parts.md) and the version in its seal are both a size and a time, and a file that had them was not read.

**Fix.** Once a part's staged file is gone, a file on a disk must have its checksum too.

**Test.** `a_job_that_has_lost_its_staging_neither_marks_nor_removes_another_file_of_its_parts_size_and_time`.

**Cost.** The leader of a job that has lost its staging on a disk reads the published parts, up to twice. If one of them has rotted too, the job fails and removes nothing.
