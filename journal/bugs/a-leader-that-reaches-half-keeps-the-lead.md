# A standby that every worker can reach does not replace a leader that half of them have lost

**Harm:** hang. **Status:** open.

**How it showed.** With two of four workers cut off from the leader alone, a job with `--min-workers 4` stays paused for as long as the fault lasts.
Its reason names the lost workers, and it keeps its checkpoints. A job that can do with half goes on. Stopping the leader ends the pause.

**Cause.** A standby bids only if more workers have no leader and reach it than follow the leader. Workers that have a leader do not look for
standbys, so a standby cannot tell whether it reaches those too.

**Fix.** None was built. A standby that bid for fewer would take turns with the leader for ever when each reaches one side of a partition. What is
left to try is to have the leader name its standbys to the workers, so that all of them connect and a standby can compare whom each reaches.

**Test.** `a_standby_that_reaches_all_workers_takes_over_from_a_leader_that_reaches_half` is expected to fail.

**Cost.** None.
