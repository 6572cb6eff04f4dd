# A migration passes an input that an older file has replaced

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** A job was done under `cfb7f4f`. One of its files was then replaced by `mv`, with a file that had been written before the job started. After `store migrate`, the same submission exited with 0.

**Cause.** `identify` in `crates/migrate/src/old_input.rs` goes only by modification times, which `mv`, `cp -p` and `rsync -a` keep. The change times of the file and its folder would show the replacement.

**Fix.** The change times of the input's files, links and folders must be no later than the job's start. Otherwise an open job is held, and a finished one no longer passes for up to date.

**Test.** `test_a_migration_does_not_vouch_for_an_input_that_an_older_file_has_replaced`.

**Cost.** A change of rights, or a hidden file in the folder, raises the same doubt.

**What is left.** A restore renews every change time, so changes from before the store's own restore do not count. Counting them would hold every job of a restored machine. `test_a_migration_misses_no_input_that_was_replaced_before_a_restore` is expected to fail. By the code, a file that has left a glob or a bucket's folder goes unnoticed too, as does the exchange of a folder above the input. That release recorded nothing about a job's files.
