# A restored store cancels a job whose output has `_SUCCESS`

**Harm:** `cancel` succeeds although the whole output is published. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** A job was queued in a backup, and was done afterwards. The store was lost and the backup adopted. `cancel` exited with 0, and the job was `cancelled` for good, beside its parts and `_SUCCESS`. The same happened after a restore at the store's own URL while the output's disk was away. The manual advises cancelling in both cases.

**Cause.** `entry_for` in `crates/control/src/coordinator/requests/held.rs` never looks for the receipt. `ReceiptCheck` in `crates/control/src/job/ending/receipt_check.rs` holds back a failure until it has looked, but not a cancellation.

**Test.** `test_an_adopted_copy_does_not_cancel_a_job_that_has_published_its_marker` and `test_a_restored_store_does_not_cancel_a_finished_job_whose_disk_is_away`, in `python/tests/known_issues/test_known_upkeep.py`, are expected to fail.
