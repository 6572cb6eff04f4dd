# A job whose bucket denied deletions published its answer, and then never ended

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The job stayed `paused`, since it could not delete its staging, and `cancel` was refused.

**Cause.** S3 reports a denied key inside a reply of 200, which was taken for an outage. A committed job also retried a refusal to clean up
without end.

**Fix.** Such a denial is a refusal. A job tries a deletion before it starts. A published job that is refused for 20 s is done, and leaves
its claim, which no job breaks without deleting that staging first.

**Test.** `a_deletion_that_is_denied_inside_a_reply_that_succeeds_is_a_refusal`,
`an_output_that_takes_no_links_or_no_deletions_is_refused_before_the_job_starts` and
`a_published_job_is_done_even_if_its_staging_may_not_be_deleted`.

**Cost.** None.
