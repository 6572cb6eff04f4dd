# A coordinator on a new machine accepts a replaced secret that a restore has brought back

**Harm:** a leaked token is valid again. **Status:** [a documented limit](../../docs/store.md#restoring). **Found by:** the review that listed the known bugs.

**How it showed.** A store was backed up, its secret was replaced, and the backup was restored. A coordinator without notes then served with the old secret.

**Cause.** The restored store is byte for byte what it was while that secret was good, and a new machine has no other record.

**Fix.** None is possible without a record outside the store. Take two clusters that are alike up to their backups, of which only one then replaces its secret. After the restore, their new machines see the same bytes, and one must keep the secret that the other must refuse.
Replacing it wherever a note is missing would revoke the token at each start of a container. Doing so whenever its file has been copied would revoke it at each move and each ordinary restore, and a bucket shows no such trace.

**Test.** `test_a_secret_that_a_restore_brings_back_to_a_new_machine_must_be_replaced_again` asserts what the manual says.

**Cost.** None.

**Later.** `store backup` now leaves the secret out, as `test_a_backup_has_no_secret_for_a_restore_to_bring_back` shows. The limit remains for a copy that is both made and put back by hand.
