# One old job kept all later ones in memory

**Harm:** memory. **Status:** fixed. **Found by:** a review of the code and the manual.

**How it showed.** A job that was held or paused for months stopped the log's snapshot at its submission. So did an id that was retried within each retention. Memory and the time to start then grew with every later job.

**Cause.** The snapshot's base could not pass the submission of any job that stayed, and a retried id stayed with all of its runs.

**Fix.** The snapshot names the entries of the jobs that were open at its base. Each run of an id expires by itself, with its history.

**Test.** `a_job_that_stays_open_keeps_no_later_one_in_the_ledger_and_goes_on`, `an_id_that_is_retried_for_ever_keeps_only_the_runs_within_the_retention`, and the seeded `jobs_that_are_carried_over_a_base_are_as_the_whole_log_has_them`.

**Cost.** The snapshot has a number for each entry of such a job.
