# `cluster --scratch` never finds its checkpoints again

**Harm:** a job starts over, and its files stay on scratch for good. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `lockstep cluster --scratch` was stopped at superstep 2,100 of a job, and started again with the same words. The store was slow and had no checkpoint, so the job began at 0. The old files were still on scratch after the job's end.

**Cause.** `Family::start` in `crates/lockstep/src/local/supervisor.rs` puts the process id in each worker's name, and `Location::new` finds a worker's files by its name. By the code, `python/lockstep/ray.py` has the same fault, since it draws its names at random.

**Fix.** Both give their workers a hidden option, with which they find their files as workers without names do.
A `run` with `--store`, `--job-id` and `--scratch` kept nothing either. Its workers now find their files by the job's id, and the run that sees the job end removes them.

**Test.** `test_a_cluster_with_scratch_finds_its_checkpoints_after_a_restart` and `test_a_run_with_scratch_keeps_its_checkpoints_until_its_job_has_ended`. No test restarts a cluster on Ray.

**Cost.** The files that such clusters left under earlier releases are not found. Such a `run` now syncs its checkpoints, and after a loss beyond the code it waits for the holders as a cluster does.
