# An output that was put back after a later job counts as changed after a restore

**Harm:** a sound output is reported as changed. **Status:** open. **Found by:** a tester of moved stores.

**How it showed.** A job's output in the store was set aside, a second job wrote to the same folder, and the first output was put back. `wait` for the first job exited with 0.
After the store had been moved or restored with `tar`, it exited with 1, and called the output replaced or changed. It exits with 0 before `41001a44`, and without the second job.

**Cause.** `follow_files` in `crates/node/src/coordinator/relocation.rs` compares a folder only with the last job that has finished in it, [to read it only once](every-start-reads-an-output-for-each-earlier-job.md). One reading could serve all of its jobs.

**Fix.** None yet.

**Test.** `test_an_output_that_was_put_back_survives_a_restore` is expected to fail.

**Cost.** None so far.
