# On Azure, one worker whose clock was over 15 minutes off failed the job

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Azure answered with 403 and `AuthenticationFailed`, and the job failed with "check the credentials in the environment". On S3 the same fault cost only time.

**Cause.** Only Amazon's code for a wrong clock was known to pass.

**Fix.** A 401 or 403 whose `Date` is over 14 minutes from the machine's clock is an outage, with any provider, and the reason names the clock.

**Test.** `a_denial_is_an_outage_only_if_the_clock_is_wrong`.

**Cost.** None.
