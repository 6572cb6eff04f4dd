# A job waited for ever if its workers might not enter the folders above its staging

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The workers ran as another user than the coordinator, and lacked the rights to the output's
surroundings. The job stayed `paused`, and said that its staging folder was gone. It had used to fail with `Permission denied`.

**Cause.** The check that a staging folder is still there took every error for its absence.

**Fix.** Only absence is an outage. Other errors are sorted as usual, so a lack of rights is a refusal.

**Test.** `an_anchored_store_that_cannot_be_reached_is_refused_and_not_waited_for`.

**Cost.** None.

**Since then.** [The output's token](../output-token.md) has replaced this fix. A job that cannot find its token or its claim waits, and its status says what to do.

**The tests today.** `an_anchored_store_that_cannot_be_reached_is_refused_and_not_waited_for` has become `an_anchored_store_that_cannot_be_reached_is_an_outage_and_one_that_cannot_be_written_is_refused`.
