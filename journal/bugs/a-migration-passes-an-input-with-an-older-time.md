# A migration passes an input that an older file has replaced

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** A job was done under `cfb7f4f`. One of its files was then replaced by `mv`, with a file that had been written before the job started. After `store migrate`, the same submission exited with 0.

**Cause.** `identify` in `crates/migrate/src/old_input.rs` goes only by modification times, which `mv`, `cp -p` and `rsync -a` keep. The change times of the file and its folder would show the replacement.

**Fix.** None yet.

**Test.** `test_a_migration_does_not_vouch_for_an_input_that_an_older_file_has_replaced`, which is expected to fail.

**Cost.** None.
