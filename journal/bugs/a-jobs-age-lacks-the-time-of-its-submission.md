# A job's seconds lacked the time that the log took to accept it

**Harm:** broken promise. **Status:** fixed.

**How it showed.** Found during the fixes, by a check from outside. A slow bucket took 11.6 s to write a job's first entry. The job's dates of submission and of its end were
41.3 s apart, and `seconds.total` was 29.7.

**Cause.** The submission is dated before its entry is written, and the job's meter started after that.

**Fix.** The leader that has taken a submission starts the meter at its date, by its own monotonic clock.

**Test.** `a_jobs_age_includes_the_time_that_the_log_took_to_accept_it`

**Cost.** None.
