# After a restore, one job's output can pass for another's

**Harm:** `wait` vouches for another job's answer, if a user has put it in the output's place. **Status:** open. **Found by:** a tester of the cluster under faults.

**How it showed.** Two outputs in the store had parts of equal sizes. The store was restored in a way that gave all files one time, such as `tar --mtime`, or `cp -r` and later `tar`.
Then one output was renamed to the other's name, and `wait` for the other job exited with 0. It exits with 1 if the restore keeps the times.
The manual says that files are compared only by name, size and time. In `eff07101` even the job's own output counted as changed after such a restore.

**Cause.** `find_output` in `crates/node/src/coordinator/relocation.rs` checks the content once, and then records the restored files' sizes and times. Those no longer tell the jobs apart.

**Fix.** None yet. The check of an output that a restore has changed could compare its checksums.

**Test.** `test_another_jobs_output_is_noticed_after_a_restore` is expected to fail if the archive has one time for all files.

**Cost.** None so far.
