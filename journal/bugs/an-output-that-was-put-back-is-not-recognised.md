# An output that was put back after a later job counts as changed after a restore

**Harm:** a sound output is reported as changed. **Status:** fixed. **Found by:** a tester of moved stores.

**How it showed.** A job's output in the store was set aside, a second job wrote to the same folder, and the first output was put back. `wait` for the first job exited with 0.
After the store had been moved or restored with `tar`, it exited with 1, and called the output replaced or changed. It exits with 0 before `41001a44`, and without the second job.

**Cause.** `follow_files` in `crates/node/src/coordinator/relocation.rs` compared a folder only with the last job that had finished in it, [to read it only once](every-start-reads-an-output-for-each-earlier-job.md).

**Fix.** One reading of a folder serves all of its jobs. A folder that is just as one of them has left it is not read.

**Test.** `test_an_output_that_was_put_back_survives_a_restore`.

**Cost.** A start lists a folder in the store once for each job that has finished in it.
