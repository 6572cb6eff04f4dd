# A rollout on Kubernetes could stop the leader while its only standby was still reading a long log

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A log of 121,000 entries took longer to read than the 15 s for which the manifest waited, so the cluster would have had no leader
for the rest of that time.

**Cause.** A coordinator answered its readiness probe before it had read the log, and the manifest made up for that with a fixed delay.

**Fix.** `/healthz/ready` is 503 until the coordinator has read and checked the log. The manifest's readiness probe asks for it, and the delay is
gone.

**Test.** `a_long_log_is_applied_as_it_is_read_and_a_coordinator_is_ready_only_at_its_end`,
`a_coordinator_that_is_reading_the_log_is_alive_but_not_ready`.

**Cost.** One more route, which needs no token.
