# A job that ended just after a takeover reported only a part of its age

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The leader was killed while it published a job's output. Its successor ended the job 1.7 s after
the takeover, on a slow store, and a job of 27.1 s reported a `seconds.total` of 2.6.

**Cause.** A new leader learns a job's age from the store's dates of two log entries. Nothing made the job's last entry, which settles
its counters for good, wait for that answer.

**Fix.** The last entry waits for it, until 20 s after the takeover at most, so that a call that hangs cannot keep a job from ending.

**Test.** `a_job_that_ends_just_after_a_takeover_keeps_its_age_although_the_store_is_slow_to_date_it`, and
`an_inherited_job_ends_although_the_store_never_dates_it` for the bound.

**Cost.** An inherited job ends no sooner than the store has answered those two calls, or 20 s have passed since the takeover.
