# A restored store cancels a job whose output has `_SUCCESS`

**Harm:** `cancel` succeeds although the whole output is published. **Status:** a documented limit. **Found by:** a tester of the operator's tools.

**How it showed.** A job was queued in a backup, and was done afterwards. The store was lost and the backup adopted. `cancel` exited with 0, and the job was `cancelled` for good, beside its parts and `_SUCCESS`. The same happened after a restore at the store's own URL while the output's disk was away. The manual advises cancelling in both cases.

**Cause.** `entry_for` in `crates/control/src/coordinator/requests/held.rs` never looks for the receipt. `ReceiptCheck` in `crates/control/src/job/ending/receipt_check.rs` holds back a failure until it has looked, but not a cancellation.

**Fix.** The cancellation of a held or an inherited job waits for a look at its receipt. That wait ends after 45 s, because a deleted folder looks like a missing disk, and such a job must be cancelled too.
A held job counts as finished if its marker stands over the whole output, even if the original died before it released its claim.
A finished job is still cancelled if its output stays out of reach for longer after a restore.
That remainder is a choice between two promises. A restored log is a valid earlier log, so until the disk returns, its leader sees exactly what it would see of an unfinished job whose disk is gone for good. That job must be cancelled, and an ending is final.

**Cost.** A leader that has never reached a job's output takes that long to cancel it.

**How it was closed.** [The manual](../../docs/output.md#reading-it) states the limit.

**Test.** `test_a_restored_store_does_not_cancel_a_finished_job_whose_disk_is_away`, and `a_restored_job_that_had_finished_keeps_its_output_if_it_is_cancelled_while_its_disk_is_away_for_long`.

**Later.** A store that `store backup` has copied [knows that it is restored](../backups-that-prove-themselves.md), and its jobs wait for that look without a limit. The cancellation of a held one is refused meanwhile. The token file lets a user vouch for a folder that is gone for good. See `a_store_that_knows_it_is_restored_never_calls_a_finished_job_cancelled_or_failed`. The limit remains for copies by hand.
