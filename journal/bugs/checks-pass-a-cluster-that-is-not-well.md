# The doctor and the readiness probe pass a cluster that is not well

**Harm:** an operator leaves workers unused, or stops the only coordinator that can lead. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `doctor` said that all is well while two of three workers still ran the first release. A standby whose store had become read-only, or had gone, still answered `/healthz/ready` with 200.

**Cause.** The doctor knows only the workers that have dialled the leader, which those of the first release never do. `Coordinator::is_ready` stays true once the log has been read.

**Fix.** A standby is ready only while it can write its beacon. The migration logs how many workers followed the first release's last leader, and `doctor` fails until as many are back, or it has been given `--workers` once.

**Test.** `test_a_standby_that_cannot_write_its_store_is_not_ready` and `test_the_doctor_misses_no_worker_that_an_upgrade_has_left_behind`.

**Cost.** Standbys are not ready during an outage of the store.
