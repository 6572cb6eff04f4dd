# A leader whose own mount of the output or the input was bad held a job up beside sound standbys

**Harm:** hang. **Status:** fixed. **Found by:** the audit.

**How it showed.** Found during the fixes. Only the leader's mount of the output hung or was stale. The job stayed `writing` or `paused` until that leader was stopped.
If it was read-only, every new job failed at its claim.

**Cause.** A standby took over only if the leader's beacon stopped, or the leader lacked workers.

**Fix.** The beacon names the job that the leader's own calls hold up, and a standby bids after eight failure timeouts of that. Only a try can tell a bad mount from an
outage, so each coordinator waits twice as long for each further turn at the same job. A claim that meets a read-only mount waits twelve failure timeouts
for such a turn, if there is a standby. A want of rights still fails the job at once, since it is far more often the job's own.

**Test.** `a_standby_finishes_a_job_whose_output_only_the_leader_cannot_reach`, `an_output_that_no_coordinator_reaches_costs_ever_fewer_elections`,
`a_new_job_fails_for_a_read_only_output_only_if_no_standby_can_write_there`.

**Cost.** An outage of an output for all coordinators costs elections, whose number grows with the logarithm of its length. Each new
leader begins the waits of the commit anew, so a refusal that lasts fails a committed job after 56 minutes with one standby and 77 with two, instead of 15. A standby cannot know
beforehand which workers it reaches, so the turn of one that is cut off from a member may cost another job a rollback. A job whose output is read-only for all fails only after each standby's turn.
Beacons have one more field.
