# A committed job that has lost only its marker deletes all of its parts if one was an upload

**Harm:** lost data. **Status:** open.

**How it showed.** Found during the fixes. A job on S3 is done. Its store is put back to a copy from between the commit and the
publication's entry, and somebody removes `_SUCCESS`. The job deletes its parts and computes them again. If the input has changed by then,
it fails and leaves the output empty. This has been shown in the state machines, with a part that has no seal, and not on a server.

**Cause.** A part that was an upload has no seal. Once its record is gone, only its name and size speak for it.

**Fix.** [Replacing the marker](lost-marker-retracts-sound-parts.md) is kept to commits whose parts all have seals, since it could otherwise put `_SUCCESS`
on another job's parts of the same sizes. What is left to try is to give an upload a seal, from a checksum that its writer computes as it
sends, or to put the upload's tag in the commit and compare it with the published object's.

**Test.** `a_job_that_has_lost_only_its_marker_keeps_its_parts_although_one_was_an_upload` is expected to fail.

**Cost.** None.
