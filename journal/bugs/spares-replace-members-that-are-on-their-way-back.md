# After an outage, spares replaced members that were on their way back, and the job started over

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A job had eight of twelve workers. After an outage of 7 s it went on with the first eight that were heard, and
lost the checkpoint on the peers.

**Cause.** The job waited for returning workers only while its team was short, and spares made the team whole.

**Fix.** If a team would lose the checkpoint on the peers, the job waits for the silent workers that it lacks. It waits as long as
the loss would cost, from two failure timeouts to twelve. A worker whose port is closed, or whose name another has taken, is not
waited for.

**Test.** `spares_do_not_replace_members_that_come_back_from_an_outage_a_little_later` and
`silent_holders_are_waited_for_only_a_while_and_dead_ones_only_for_the_work_at_stake`

**Cost.** When an owner and its holder fall silent for good, or a member does so during a recovery, the job goes on at least two
failure timeouts later.
