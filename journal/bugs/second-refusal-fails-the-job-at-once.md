# A job that had outlasted one refusal of all its workers failed at once at the next

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. Storage refused all workers for 80 s, and the job waited that out. It then computed for ten minutes
without a new checkpoint in the store, and failed in the first second of another refusal.

**Cause.** Only a new checkpoint in the store made the leader forget the refused workers, and the time that it had already waited.

**Fix.** It also forgets them once the job has computed for 90 s since the last refusal and has come further than ever. Refusals that are closer together
count as one, so that a job whose every save is refused still ends.

**Test.** `a_later_refusal_of_all_workers_is_waited_out_afresh_although_no_checkpoint_has_been_saved_since`.

**Cost.** None.
