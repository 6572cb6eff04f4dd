# A sound machine that had the most to send in a recovery was evicted as slow

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** It was seen once under random faults, and then brought about. Five workers had equal links of 20 Mbit/s. Several were killed
at a time, and the leader was replaced during the rebuild. In one of 136 such recoveries, two survivors went for a "slow or lossy"
link, and the recovery began again.

**Cause.** The survivors sent two to fifteen times the bytes of the others, and filled their links. The others' few bytes passed as bursts, in almost no
time, and that was taken for the usual speed. A new leader also counted all of a member's earlier traffic in the half second of its first report, so
two of the four windows that make a proof were of the past.

**Fix.** While a job loads, nothing counts against a machine that carries more than the others, and at least half as much as they have ever been seen to.
A new leader times a link only from the first report that it has of it.

**Test.** `a_machine_that_fills_its_link_while_loading_stays_if_it_moves_the_most` and
`a_new_leader_does_not_take_a_members_earlier_traffic_for_that_of_one_moment`. With real links, a sound machine was suspected in 37 of 602 windows of loading
before the fix, and in none of 573 after it.

**Cost.** A slow machine that also has the most to send may be found only in the supersteps.
