# A backup of a running cluster has a log that does not fit its jobs' files

**Harm:** a job starts over or fails after a restore. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** The manual does not say when to copy `jobs/`, and both orders go wrong. If it is copied a few checkpoints after the log, the job starts from 0, although the backup has whole checkpoints. If it is copied before the log, a program that was submitted in between fails, because its code "does not exist".

**Cause.** A job uses only those checkpoints in the store that its log names, and `crates/control/src/job/checkpoints/garbage_collector.rs` deletes them while the backup is made. The procedure in `docs/store.md` orders only `coordinators/` and `log/`.

**Test.** `test_a_job_resumes_from_a_checkpoint_that_was_backed_up_after_the_log` and `test_a_restore_fails_no_program_that_was_submitted_during_the_backup`, in `python/tests/known_issues/test_known_upkeep.py`, are expected to fail.
