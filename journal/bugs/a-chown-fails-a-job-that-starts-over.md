# A `chown` that changes nothing fails a job that starts over

**Harm:** a job fails after the loss of a worker. **Status:** fixed. **Found by:** a tester of the fixes to the readers of inputs.

**How it showed.** A PageRank with `--initial` had over 8,192 files, and no checkpoint. While it computed, `chown -R` gave the files the owner that they had, and a worker was killed. The job failed because a file "has been touched". The last release finished it.

**Cause.** An input that is too large to hash is compared by its change times. The edges are checked so only once, but `crates/executor/src/load/tables/rows.rs` checks a table in every attempt that reads it.

**Fix.** The tables that a recovery reads again are hashed whole at any size, so their change times never decide.

**Test.** `test_a_job_that_has_loaded_its_tables_starts_over_after_a_chown_that_changes_nothing`.

**Cost.** A submission reads all local seeds, targets and initial values.
