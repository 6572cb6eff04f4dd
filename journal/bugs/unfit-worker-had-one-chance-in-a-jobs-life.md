# An unfit worker was evicted with the only copies if it had ever been kept for them before

**Harm:** starting over. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading. A worker is kept for its copies, is evicted, and is later taken back. When it turns unfit as its
holder is lost, it is evicted at once, however long ago the first time was, and whatever the cause was then.

**Cause.** The leader had one mark for each worker that had been given that chance, and never cleared it.

**Fix.** The marks are gone. An evicted worker is a [donor](worker-stuck-in-a-write-takes-the-only-copies.md) whenever the checkpoint is at risk. A donor owns nothing, so its trouble cannot end the attempt again.

**Test.** `a_checkpoint_outlasts_an_unfit_worker_and_the_executors_of_all_others_each_time`

**Cost.** None.
