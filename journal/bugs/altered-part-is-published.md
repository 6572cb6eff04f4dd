# A staged part that was altered but kept its size was published, and the job was done

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A part was overwritten with as many zeros while it waited for the commit. It got `_SUCCESS`.

**Cause.** Only sizes were compared.

**Fix.** A member reports each part's checksum and version, and on a disk first reads the part back. If the coordinator's listing shows
another version, it reads the part, and has it written again if the checksum differs. On a disk it checks once more before `_SUCCESS`. An
upload on S3 cannot be altered, and a prepared graph has checksums of its own. Decay that leaves a file's time alone is not noticed: it
can strike just as well after any check.

**Test.** `a_staged_part_that_is_altered_but_keeps_its_size_is_written_again` and
`a_part_that_is_altered_after_the_commit_leaves_no_marker`.

**Cost.** Members hash their parts, and read them back from a disk or ask a bucket for their versions. Reports and commits are larger. On a
mount whose machines disagree about a file's time, the coordinator reads the output twice.
