# A bad mount on the leader's machine holds a job

**Harm:** a hang. **Status:** fixed. **Found by:** a tester of recovery.

**How it showed.** The reads of an input file began to fail for one member and for the leader, as they would on a machine that runs both. A sound spare and a sound standby were idle, but the job stayed paused in its first attempt. Before 3867da8d the spare took over after twelve failure timeouts, as it still does if only the member has the fault.

**Cause.** `try_storage` in `crates/control/src/job/health/unreachable_files.rs` repeats the member's read without a limit, and blames the member only once that has succeeded. So the leader's failure counts as proof that nobody can read those bytes, and no other machine tries.

**Fix.** The leader's own reads excuse a member only while no spare can take its place. A file that nobody can read then costs up to three replacements, which leave the job no smaller.

**Test.** `a_spare_tries_a_file_that_neither_a_member_nor_the_leader_can_read`, and `audit/aimed/test_bad_mounts.py` on real processes.
