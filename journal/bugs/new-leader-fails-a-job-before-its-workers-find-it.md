# A new leader failed a job as too large for the cluster before the workers had found it

**Harm:** a needless failure. **Status:** fixed. **Found by:** a tester, once.

**How it showed.** Found during the fixes. The leader was killed before any job had started, and a job then failed because the cluster had "never had more than 1" worker. The test below gets that message with a long failure timeout.
Whether the first case had the same cause is not known.

**Cause.** The log has the cluster's size only once a job has started. A leader took the cluster for complete five seconds after the last arrival, but idle workers look for a leader only five times in a failure timeout, and only while the store answers.

**Fix.** A job fails for want of workers only once the store has answered this leader without a break for a failure timeout, and for five seconds at least. Until then it waits, and lets younger jobs pass.

**Test.** `a_new_leader_gives_the_workers_the_time_to_find_it_before_it_fails_a_job_as_too_large` (machines).

**Cost.** Just after a coordinator's start, such a job fails up to a failure timeout later.
