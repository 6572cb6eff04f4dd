# Members that were cut off from the leader could leave an upload behind after their job had ended

**Harm:** broken promise. **Status:** fixed. **Found by:** the audit, in the review of `2fdcd74` that listed the bugs.

**How it showed.** The audit's seed 731516 found an incomplete upload after members had been cut off from the leader and then got SIGTERM.
That run was not repeated.

**Cause.** Members that have not heard of their job's end compute on and stage their parts. Nothing stopped that in a bucket once the
staging had been deleted.

**Fix.** A worker begins no part once the staging is gone, and takes back one that it has finished too late. The next job for the output
deletes any staging that has no claim. A worker that dies between beginning an upload and recording it still leaves an empty upload until
then, since S3 gives the id only afterwards.

**Test.** `in_a_bucket_a_part_that_is_staged_too_late_is_taken_back_and_the_next_is_not_begun` and
`a_whole_attempt_that_wakes_after_success_touches_neither_that_output_nor_a_later_one`.

**Cost.** None.
