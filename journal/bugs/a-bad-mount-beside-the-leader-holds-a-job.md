# A bad mount on the leader's machine holds a job

**Harm:** a hang. **Status:** open. **Found by:** a tester of recovery.

**How it showed.** The reads of an input file began to fail for one member and for the leader, as they would on a machine that runs both. A sound spare and a sound standby were idle, but the job stayed paused in its first attempt. Before 3867da8d the spare took over after twelve failure timeouts, as it still does if only the member has the fault.

**Cause.** `try_storage` in `crates/control/src/job/health/unreachable_files.rs` repeats the member's read without a limit, and blames the member only once that has succeeded. So the leader's failure counts as proof that nobody can read those bytes, and no other machine tries.

**Test.** `test_a_job_goes_on_without_the_one_machine_that_cannot_read_its_input` in `audit/aimed/test_bad_mounts.py` is expected to fail where the leader has the fault too.
