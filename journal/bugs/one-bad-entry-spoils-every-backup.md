# One bad entry of the log stopped the cluster, or spoilt every backup

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** One byte of an entry before the snapshot's base was changed. No coordinator and no doctor noticed, `store backup` succeeded, and no coordinator could start on its copy. A later entry stopped every coordinator instead.

**Cause.** An entry had one file, the scrub began at the base, and the backup left the snapshot out without reading what it had copied.

**Fix.** [Each entry has a second file](../second-copy-of-the-log.md), and the leader scrubs all of them. [A backup](../backups-that-prove-themselves.md) has the snapshot, and is read as a coordinator would read it.

**Test.** `every_confirmed_job_is_restored_with_its_outcome_whichever_file_was_bad`, `any_one_file_that_is_lost_damaged_or_foreign_is_repaired`, and the simulator's `--log-files`.

**Cost.** One more write for each entry, after the first.
