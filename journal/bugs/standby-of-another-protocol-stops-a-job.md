# A standby of another protocol took the lead from a running job, and the guide's way to resume that job did not work

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A job ran on two workers of an old release. A standby and three idle workers of a new one were started. The standby took the lead, and the job stayed paused.
The guide said to start an old coordinator and old workers, but that coordinator got the lead only with more workers than the new one had.

**Cause.** A standby bids if more workers wait for it than follow the leader. All workers of another protocol wait for their standby, since the leader refuses them.

**Fix.** A standby of another protocol makes no such bid while the leader's beacon says that a job is getting on, nor does it take a turn then for a job that storage holds up.
It still takes over from a leader that is gone, or whose jobs all wait. An old release cannot be taught to bid for its paused job, so the guide now says to stop the new coordinators first.

**Test.** `a_standby_with_more_workers_leaves_the_lead_to_another_protocol_while_a_job_runs_there` (machines).

**Cost.** The new release's workers and clients wait until the old job has ended, or the old coordinators are stopped.
