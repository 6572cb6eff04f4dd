# A job's age stopped before the job ended

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A job that was held up after its output was published took 21 s, and reported a `seconds.total` of 0.7.

**Cause.** The meter stopped when the output was published or the job began to stop, although the staging and the claim had yet to be deleted.

**Fix.** It counts until the job's last entry is written.

**Test.** `a_jobs_age_includes_the_time_for_which_its_cleaning_up_is_held`.

**Cost.** `seconds.write` includes the cleaning up. A job that stops counts that time towards what it was doing.
