# After a restore, one job's output can pass for another's

**Harm:** `wait` vouches for another job's answer, if a user has put it in the output's place. **Status:** fixed. **Found by:** a tester of the cluster under faults.

**How it showed.** Two outputs in the store had parts of equal sizes. The store was restored in a way that gave all files one time, such as `tar --mtime`, or `cp -r` and later `tar`.
Then one output was renamed to the other's name, and `wait` for the other job exited with 0. It exits with 1 if the restore keeps the times.
The manual says that files are compared only by name, size and time. In `eff07101` even the job's own output counted as changed after such a restore.

**Cause.** `find_output` in `crates/node/src/coordinator/relocation.rs` checks the content once, and then records the restored files' sizes and times. Those no longer tell the jobs apart.

**At first** it had no fix. The check of an output that a restore has changed could compare its checksums.

**How it was closed.** `wait` [reads an output whose versions have changed](../readers-and-the-marker.md#outputs-that-have-been-copied), each time, and judges it by its checksums.

**Test.** `test_another_jobs_output_is_noticed_after_a_restore` and `a_copied_output_is_judged_by_its_checksums_each_time`.
