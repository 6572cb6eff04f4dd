# A reader that acts on `_SUCCESS` can make a job delete its answer

**Harm:** a failed job, whose whole answer is removed after `_SUCCESS` had appeared. **Status:** fixed. **Found by:** a tester of the fixes to the core.

**How it showed.** The leader was killed as `_SUCCESS` appeared, and a reader wrote `partitions.json` beside the parts. The next leader failed the job, and removed the marker and every part. The last release said `done` and kept them. A reader that polls closely needs no fault for this: on a busy machine 9 of 11 jobs failed.

**Cause.** A job was done only once a listing had shown the marker with exactly its parts, and a job that failed removed its files. That listing cannot tell harm before the marker from a reader's work after it.

**Fix.** [The kind of change decides](../output-settlement.md#changes-under-the-marker). Added files and taken parts leave the job done. An altered or a further part fails it, and then only the marker is removed.

**Test.** `a_reader_that_moves_a_part_after_the_marker_can_still_get_the_others`, `a_further_part_under_the_marker_fails_the_job_unless_it_is_a_readers_copy_and_no_part_is_removed` and `a_job_keeps_its_answer_although_a_reader_has_added_a_file_whose_name_only_begins_like_a_parts`.

**Cost.** The log has a new event, `Spoilt`. A part that is deleted from the output alone, between the last listing and the marker, counts as taken: the job is done, and only `wait` reports it. A part that is altered then fails the job, and is not written again.
