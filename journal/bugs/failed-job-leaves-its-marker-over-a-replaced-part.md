# In a bucket, a job that failed on a part that was replaced during the marker's copy left `_SUCCESS`

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of [the fix for altered parts](marker-follows-a-part-altered-during-an-outage.md).

**How it showed.** S3 answered the copy of `_SUCCESS` with 503 for some seconds, and another program overwrote a published part meanwhile. In 4 of 4 runs the job failed and named that part, but
`_SUCCESS` stayed, so a reader that goes by the marker alone would take the wrong part. Before that fix, the job was done with it.

**Cause.** The S3 client retries a 503 within one try of the copy, so no check lies between those requests. The check after the marker found a file that is not the job's own. That failed the job
without a retraction, since the file is not the job's to delete, and only a retraction removes a marker.

**Fix.** Before a committed job fails, it looks whether its own marker stands over parts for which the marker's receipt does not vouch. If so, it logs a *final* retraction. That names an eraser like any other,
so a new leader can finish it and a sleeper removes no later marker. But it removes only the marker, and it ends in the failure.

This fix at first [took the marker from some whole outputs too](marker-taken-from-a-whole-output.md). [A marker that the job cannot prove to be its own and recent](failed-job-leaves-a-marker-that-it-cannot-prove.md) still stays, which is an open bug.
And it is there for a moment in any case, so where other programs may write into an output, a reader should wait until the job is `done`.

**Test.** `a_job_that_fails_on_a_part_that_was_replaced_during_the_markers_copy_leaves_no_marker`, `a_new_leader_finishes_the_removal_of_a_false_marker_and_the_old_one_removes_no_later_marker` and
`a_job_that_fails_leaves_a_marker_alone_that_is_another_programs_or_may_be_old` (machines), and `a_job_removes_its_marker_if_another_program_has_replaced_a_part_during_the_markers_copy`.

**Cost.** A committed job that fails lists its output once more, or four times on a disk. The entry of a final retraction has a new field, so an earlier release cannot read a log that has one. No other entry changes.

**The tests today.** `a_job_that_fails_on_a_part_that_was_replaced_during_the_markers_copy_leaves_no_marker` has become `a_part_that_is_replaced_at_any_point_before_the_marker_fails_the_job_and_is_all_that_stays`.
`a_new_leader_finishes_the_removal_of_a_false_marker_and_the_old_one_removes_no_later_marker` has become `a_marker_over_a_replaced_part_is_removed_under_any_leader_whatever_has_become_of_its_staging_and_label`.
`a_job_that_fails_leaves_a_marker_alone_that_is_another_programs_or_may_be_old` has become `another_programs_marker_makes_a_verified_job_done_only_over_its_own_parts_and_is_left_alone`.
`a_job_removes_its_marker_if_another_program_has_replaced_a_part_during_the_markers_copy` has become `no_command_succeeds_if_another_program_has_replaced_a_part_during_the_markers_copy`.
