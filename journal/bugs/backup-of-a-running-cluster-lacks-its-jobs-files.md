# A backup of a running cluster has a log that does not fit its jobs' files

**Harm:** a job starts over or fails after a restore. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The manual does not say when to copy `jobs/`, and both orders go wrong. If it is copied a few checkpoints after the log, the job starts from 0, although the backup has whole checkpoints. If it is copied before the log, a program that was submitted in between fails, because its code "does not exist".

**Cause.** A job uses only those checkpoints in the store that its log names, and `crates/control/src/job/checkpoints/garbage_collector.rs` deletes them while the backup is made. The procedure in `docs/store.md` orders only `coordinators/` and `log/`.

**Fix.** No order of folders can be right, since the log both names new files and releases old ones. But a file is written before the log names it, and deleted only after the log has released it. So the manual's procedure now copies the whole store, and repeats that until the log has not grown meanwhile. That also includes `identity`, which the old one left out. A store that lacks it is told so, and no longer called an earlier release's.

**Test.** `test_the_manuals_backup_of_a_running_cluster_has_its_checkpoints_and_programs` runs the manual's own lines.

**Cost.** With very frequent checkpoints, the coordinators must stop for the last round. A backup that was made in the old way still has the fault.
