# A run takes its own checkpoints for input

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of recovery.

**How it showed.** A `run` with `--store`, `--job-id`, `--input data` and `--scratch data/tmp` got SIGTERM, and said that the same command resumes it. That command then refused the job, because "its input has changed", and advised cancelling it. Before 929e8284 it resumed the job.

**Cause.** Such a run now leaves `lockstep-state-*` folders in its scratch folder, where its files had no names before. The listing of the input includes them. `check_apart` in `crates/lockstep/src/commands/run.rs` keeps the scratch folder out of the output only.

**Fix.** No listing of an input enters a worker's folder of checkpoints.

**Test.** `a_workers_checkpoints_are_no_input`, and `audit/aimed/test_resumed_runs.py` on real processes.
