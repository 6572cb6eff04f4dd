# A coordinator with a sound store waited for its user's home

**Harm:** hang. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading. The [note of a store's mount](coordinator-founds-a-store-in-a-bare-mount-point.md) was read and written before the coordinator began to serve, so a home on a dead mount would have kept every coordinator from starting. A service without `HOME` kept no note at all.

**Cause.** The note was read even for a store that has a log, and written on the main thread.

**Fix.** It is read only for a store without a log, and a read that hangs is named. It is written on a thread of its own. Without `HOME`, the user's home is looked up.

**Test.** `a_store_that_has_a_log_does_not_wait_for_its_note`.

**Cost.** None.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md), so the case cannot arise.

**The tests today.** `a_store_that_has_a_log_does_not_wait_for_its_note` was removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
