# A worker of a cancelled job woke, and staged its part inside a later job's finished output

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The later job's output was the folder above. The sleeper made its staging folder there again, and nothing ever removed
it.

**Cause.** Deleting the staging fenced coordinators, but not workers, whose writes made every missing folder.

**Fix.** No write makes a staging folder. A bucket has no folders, so there an empty object stands for it. A worker looks for that before
and after each part, and deletes what it has written too late.

**Test.** `a_staging_folder_is_no_more_open_than_its_output_and_no_write_makes_it_again`,
`in_a_bucket_a_part_that_is_staged_too_late_is_taken_back_and_the_next_is_not_begun` and
`a_whole_attempt_that_wakes_after_success_touches_neither_that_output_nor_a_later_one`.

**Cost.** Two more small requests for each part in a bucket.
