# A job that was slow to claim its output held up every later job

**Harm:** security. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. With 100,000 stale claims planted beside the folder above one job's output, an unrelated job was
still `waiting behind` it after 100 s. A mount that hangs has the same effect.

**Cause.** A job kept its turn for as long as its claim met no error.

**Fix.** It keeps its turn for 15 s.

**Test.** `a_claim_that_never_returns_holds_up_no_later_job`.

**Cost.** A later job may start before one whose output's storage is very slow.
