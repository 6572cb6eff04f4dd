# An unfit worker that was kept for its copies kept a reserve out that had them

**Harm:** starting over. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading, and then shown in the state machines. A worker is given up for its silence, a spare takes its
rank, and it comes back as a reserve. Before its states have been copied again, their holder turns unfit and its executor ends. The next attempt has neither copy.

**Cause.** [An earlier fix](unfit-worker-is-evicted-with-the-only-copies.md) keeps an unfit worker for one more attempt. The team is then full, and a reserve is recalled only to a newcomer's seat.

**Fix.** An unfit worker is not kept while the job has a reserve that is free and under no bar.
[Donors](worker-stuck-in-a-write-takes-the-only-copies.md) have since replaced this fix.

**Test.** `a_checkpoint_outlasts_a_silence_and_then_a_disk_that_does_not_answer`

**Cost.** In that case an unfit worker whose executor lives is evicted at once, as it was before the earlier fix.
