# A migration passes an input that an older file has replaced

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A job was done under `cfb7f4f`. One of its files was then replaced by `mv`, with a file that had been written before the job started. After `store migrate`, the same submission exited with 0.

**Cause.** `identify` in `crates/migrate/src/old_input.rs` goes only by modification times, which `mv`, `cp -p` and `rsync -a` keep. The change times of the file and its folder would show the replacement.

**Fix.** `crates/migrate/src/traces.rs` vouches for an input only if its files and all folders in it have change times from before the job's start, and no link or folder on the way to it can have been exchanged.
A bucket's folder shows nothing of a file that has left it, so only a single object passes there. Otherwise an open job is held, and a finished one no longer passes for up to date.
The first fix let changes from before a restore of the store pass, and looked neither at a glob's folders nor above the input.

**Test.** `test_a_migration_does_not_vouch_for_an_input_that_an_older_file_has_replaced`, `a_job_of_the_first_release_whose_input_has_been_restored_is_held_and_runs_once_it_is_resumed`, and the tests of `traces`.

**Cost.** A restore of the input, a change of rights, or a hidden file in its folder raises the same doubt. Each started job of that release must then be resumed by hand.
An unpacked recording is such a restore, so the tests that need an untouched input hide its change times.

**The last fix.** Another disk can be mounted in the place of the input's, with files that are older by all of their times, and a folder above the input can be exchanged. The migration then sees just what it would see if the job had read those files.
So it now vouches for the files of no job that has ended under that release, and a repeated submission exits with 1. That costs one new run. An open job still goes by the traces, since it runs again from the start and so gives no stale answer.
A mere doubt about its files no longer hides that it would take other columns.

An earlier reproduction asks that a repeated `prepare` of that release succeed, and no longer applies. Its cause was a comparison of options, which `test_a_repeated_prepare_of_the_first_release_is_known_as_the_same_job` still guards.
`test_an_input_whose_disk_was_exchanged_before_a_migration_is_read_under_a_new_id` shows the refusal.
