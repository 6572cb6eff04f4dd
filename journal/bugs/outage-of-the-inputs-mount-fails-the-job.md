# A job failed if its input's own mount was away for a moment

**Harm:** starting over. **Status:** fixed. **Found by:** a reader of the code.

**How it showed.** Found during the fixes. The input lay on another mount than the store, and that was away while the job loaded or built partitions again. The job failed at once because a file had vanished, and its checkpoints were deleted.

**Cause.** The coordinator's own look at the file found the same bare mount point as the worker's, and nothing in the log identified the input's disk.

**Fix.** The listing finds the mount point under each of the input's folders, and the job's start logs it with its identity. While a file is missing and its mount is out of sight, the job is paused and says what to mount,
and the members' complaints count against none of them. It fails after 15 minutes, since a new leader's machine may have another disk there, from which the file has really been deleted.
An input that has no files when it is first listed is still refused at once, as a mistyped path must be. Such a job has done no work.

**Test.** `an_input_whose_own_mount_vanishes_again_and_again_is_waited_for_by_any_leader` and
`an_input_that_is_deleted_from_its_mount_fails_the_job_at_once_and_a_mount_that_stays_away_in_the_end` (machines), and `the_mount_under_a_folder_is_known_by_its_point`.

**Cost.** The start of a job whose input lies on a mount has a new field. Older logs are still read, but an older release refuses a log that has it. The job keeps its workers while it waits, and a file that has been deleted from a mount is looked at four times as often.

**The tests today.** `an_input_that_is_deleted_from_its_mount_fails_the_job_at_once_and_a_mount_that_stays_away_in_the_end` has become `a_missing_file_pauses_a_job_and_lets_younger_jobs_pass`.
`the_mount_under_a_folder_is_known_by_its_point` was removed in `d533f66`, with the code that [the pinned input](../pinned-input.md) has replaced.
