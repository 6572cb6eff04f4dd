# A job whose input was a loop of symbolic links waited for ever

**Harm:** hang. **Status:** fixed.

**How it showed.** The job stayed queued, and `run` never returned.

**Cause.** `ELOOP` counted as an outage that may pass.

**Fix.** It is a refusal, which fails the job.

**Test.** `a_loop_of_links_is_bad_input_and_no_outage`

**Cost.** None.
