# A job's seconds lacked the time that the log took to accept it

**Harm:** broken promise. **Status:** fixed. **Found by:** a check from outside.

**How it showed.** Found during the fixes, by a check from outside. A slow bucket took 11.6 s to write a job's first entry. The job's dates of submission and of its end were
41.3 s apart, and `seconds.total` was 29.7. Another job, whose members finished between two leaders, lacked 1.4 s.

**Cause.** The submission is dated before its entry is written, and the job's meter started after that. And a new leader did not ask members how long their attempt had lasted if all of them had finished.

**Fix.** The leader that has taken a submission starts the meter at its date, by its own monotonic clock. A new leader asks members that have finished too. If the lead moves before the job's second entry, the age still counts from
the store's date of the first, since a new leader cannot tell a slow write from its predecessor's wrong clock.

**Test.** `a_jobs_age_includes_the_time_that_the_log_took_to_accept_it` and `a_job_that_finishes_between_two_leaders_has_its_whole_age_whatever_the_second_ones_clock_says`.

**Cost.** None.
