# A committed job that had lost only its marker deleted all of its sound parts

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A job was done. Its store was then put back to a copy from between the commit and the
publication's entry, and somebody removed `_SUCCESS`. The job deleted all of its parts, although each was in the output with its checksum, and
computed them again. The input had changed by then, so the job failed and left the output empty.

**Cause.** A commit names one staged marker. Its loss was reported like that of a part, and the only answer to a loss was a retraction.

**Fix.** If every part is in the output and its seal shows it to be sound, the job renews its claim, stages a marker under a new name and
logs a second commit of the same parts. The old name is not used again, since a sleeper could then mark a later output. After five markers of one
job, it fails and keeps its parts. [A later fix](lost-marker-retracts-uploaded-parts.md) covers parts that were uploads.

The first version of this fix had two faults. It made the staging folder only once, so the job waited for ever if that was deleted again
before the new marker was in it. Each try now makes it. And if a bucket finished a copy of the old marker late, the job took that for another's
and failed, although its output was whole. Once the parts have been checked, any marker with the job's own receipt now counts.

**Test.** `a_job_whose_store_goes_back_to_its_commit_keeps_its_sound_parts_although_the_marker_has_been_removed`,
`a_marker_that_is_lost_after_the_commit_is_replaced_and_no_part_is_written_again`,
`a_staging_folder_that_is_deleted_while_a_marker_is_being_replaced_is_made_again`,
`a_job_is_done_although_a_bucket_finishes_copying_its_lost_marker_while_that_is_being_replaced`,
`a_leader_frozen_at_any_operation_of_replacing_a_marker_does_not_mark_a_later_output`, and the simulator's `--lost-parts`.

**Cost.** The log may hold a second commit of a job, in the same format.
