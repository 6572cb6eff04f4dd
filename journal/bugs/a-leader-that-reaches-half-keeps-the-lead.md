# A standby that every worker can reach does not replace a leader that half of them have lost

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With two of four workers cut off from the leader alone, a job with `--min-workers 4` stays paused for as long as the fault lasts.
Its reason names the lost workers, and it keeps its checkpoints. A job that can do with half goes on. Stopping the leader ends the pause.

**Cause.** A standby bids only if more workers have no leader and reach it than follow the leader. Workers that have a leader do not look for
standbys, so a standby cannot tell whether it reaches those too.

**Fix.** While a job is paused or queued, the leader says so in its beacon, looks for standbys that have workers without a leader, and names them to
its own workers, which connect to them too. A standby then bids once it has reached more workers than follow the leader for two failure timeouts. Each
move thus gains a worker, so the lead comes to rest. A worker that a coordinator has counted, and that then did not follow it, is not counted
again until it has followed some leader. A job that waits for the holders of its checkpoint counts as waiting too, and gives a standby that has
such workers twelve failure timeouts to take over.

**Test.** `a_standby_that_reaches_all_workers_takes_over_from_a_leader_that_reaches_half`,
`the_lead_moves_only_for_a_job_that_waits_and_to_a_standby_that_reaches_more`,
`holders_that_only_the_leader_has_lost_are_waited_for_until_a_standby_has_taken_over`,
`a_worker_that_hears_standbys_but_no_leader_does_not_make_them_take_turns`, and in the simulator
`the_lead_settles_on_the_coordinator_that_reaches_most_workers`.

**Cost.** While a job waits, the leader lists and reads the beacons once in each failure timeout. Beacons and directives have one more field each.
