# A reader that acts on `_SUCCESS` can make a job delete its answer

**Harm:** a failed job, whose whole answer is removed after `_SUCCESS` had appeared. **Status:** open. **Found by:** a tester of the fixes to the core.

**How it showed.** The leader was killed as `_SUCCESS` appeared, and a reader wrote `partitions.json` beside the parts. The next leader failed the job, and removed the marker and every part. The last release said `done` and kept them. A reader that polls closely needs no fault for this: on a busy machine 9 of 11 jobs failed.

**Cause.** A job is done only once a listing has shown the marker with exactly its parts, and a job that fails removes its files. That listing cannot tell harm before the marker from a reader's work after it.

**Fix.** A name in which a letter follows `part` no longer counts as a further part. A reader that renames a part within the folder, or takes one away and leaves another file, before the job is `done`, still fails the job and loses the other parts.

**Test.** `a_job_keeps_its_answer_although_a_reader_has_added_a_file_whose_name_only_begins_like_a_parts` passes. `a_reader_that_moves_a_part_after_the_marker_can_still_get_the_others` is expected to fail.

**Cost.** None.
