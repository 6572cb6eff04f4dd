# A job stays paused for good beside a standby that reaches all its workers, if that standby has led before

**Harm:** hang. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 2,000 runs of the simulator with `--divide`. One worker hears no coordinator, and the lead moves twice.
Then its link to the second of them, which is a standby again, heals. That standby reaches all workers and the leader does not, but it never bids, and the job stays paused.

**Cause.** [A standby](a-leader-that-reaches-half-keeps-the-lead.md) did not count a worker that had been connected when it last took the lead, and had followed nobody since.
That keeps coordinators from taking turns for a worker that follows none. But it also struck a worker that was only cut off at the time, which could be cleared
only by following a leader, and it reached none.

**Fix.** Only a worker that heard the coordinator is held against it. Since such a worker may have been cut off just afterwards, it too counts again after 64 failure timeouts.

**Test.** `a_standby_takes_over_for_a_worker_that_could_not_hear_it_when_it_last_led` and `a_standby_tries_again_in_the_end_for_a_worker_that_heard_it_and_did_not_follow`.

**Cost.** While a job waits for a worker that hears standbys and follows no leader, each coordinator takes the lead once in 64 failure timeouts. That ends no attempt.
