# A worker on a busy machine took longer than 20 s to exit after SIGTERM

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. One exited after 20.06 s.

**Cause.** A worker whose job had not let it go began to leave only 0.2 s before the end of its grace.

**Fix.** It begins to leave 2 s before. No job waits for it longer than 15 s.

**Test.** `a_worker_that_has_written_its_part_costs_no_rollback_however_slow_the_others`.

**Cost.** None.
