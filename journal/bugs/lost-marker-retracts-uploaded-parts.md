# A committed job that has lost only its marker deletes all of its parts if one was an upload

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A job on S3 is done. Its store is put back to a copy from between the commit and the
publication's entry, and somebody removes `_SUCCESS`. The job deletes its parts and computes them again. If the input has changed by then,
it fails and leaves the output empty.

**Cause.** A part that was an upload has no seal. Once its record is gone, only its name and size speak for it.

**Fix.** The commit records each part's [origin](retraction-removes-an-equal-jobs-parts.md), which for an upload is the id in its metadata. That proves the part to be the job's
without reading it, so [the marker is replaced](lost-marker-retracts-sound-parts.md). An upload in a commit from before has no origin. It is now neither marked nor removed, and its job fails.
So does a job that has lost five markers in a row, which used to remove its sound parts too.

**Test.** `a_job_that_has_lost_only_its_marker_keeps_its_parts_although_one_was_an_upload`, `a_job_whose_storage_loses_every_marker_fails_in_the_end_and_leaves_nothing` and, on a disk and on S3,
`a_job_that_is_put_back_to_its_commit_marks_its_parts_again_and_needs_no_worker`.

**Cost.** None beyond that of the origins.
