# The doctor and the readiness probe pass a cluster that is not well

**Harm:** an operator leaves workers unused, or stops the only coordinator that can lead. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `doctor` said that all is well while two of three workers still ran the first release. A standby whose store had become read-only, or had gone, still answered `/healthz/ready` with 200.

**Cause.** The doctor knows only the workers that have dialled the leader, which those of the first release never do. `Coordinator::is_ready` stays true once the log has been read.

**Fix.** A standby is ready only while it can write its beacon. A metric and an alert show it too. In a store of the first release, each coordinator keeps a second beacon in that release's encoding, so its workers call, are refused and are named. For those that cannot call, the migration logs how many workers the cluster had, and `doctor` fails until as many are back, or it has been given `--workers` once.

**Test.** `test_a_standby_that_cannot_write_its_store_is_not_ready`, `test_a_migrated_store_has_a_beacon_that_the_first_release_can_read` and `test_the_doctor_misses_no_worker_that_an_upgrade_has_left_behind`.

**Cost.** Standbys are not ready during an outage of the store.
