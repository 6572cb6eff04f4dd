# With two jobs in a cluster, an outage of over 20 s started them over

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** When the network came back, the younger job needed to hear only one of its members before it gave all its workers up to the older,
which lacked only its own.

**Cause.** A job yielded once its pause had lasted four failure timeouts, outage included, to any older job that was paused.

**Fix.** It yields only when no worker has arrived for two failure timeouts, and only if the older job could resume with the
workers of others.

**Test.** `a_younger_job_does_not_yield_to_an_older_one_as_an_outage_ends`

**Cost.** None.
