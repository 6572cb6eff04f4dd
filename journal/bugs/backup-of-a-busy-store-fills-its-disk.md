# The backup of a busy store filled its disk

**Harm:** the backup fails, or never ends. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A job saved checkpoints faster than they were copied. The backup kept each one until a disk of five times the store's size was full.

**Cause.** It began a new round whenever the log had grown, and deleted stale files only in the round that succeeded.

**Fix.** Each round deletes before it copies, and [takes the log at one length](../backups-that-prove-themselves.md) instead of waiting for it to rest.

**Test.** `a_backup_that_every_checkpoint_outruns_ends_says_so_and_never_holds_more_than_the_store`.

**Cost.** After five rounds a backup may lack a running job's checkpoint, and says so.
