# Three bugs of the leader

None costs an answer. The first two are fixed, and the third is a limit that [the manual](../../docs/api.md#job) states.

## A sound machine is left for a slow link (P57)

It happened once, in the audit's round 1799438435. Eighteen more jobs on six layouts of uneven machines, with every link capped at 20 Mbit/s, did not show it again, so **the cause is a guess.**

Those jobs did show how much the workers of one machine send each other: up to 97% of PageRank's bytes. Where such workers have links of their own, as in the audit, that traffic fills them, and
`slow_links` does not count it. The test gives a machine that share, and the job leaves it.

Adding those bytes to `Observations::loads` is not enough. Loads are compared with the median machine's, so an equal amount on every machine would take the excuse from one that owns a hub.
They are now [charged like files](machines-are-evicted-for-the-jobs-own-traffic.md), and only where the addresses differ. If the guess is wrong, the trial takes the machine back.
The test is `a_machine_whose_link_also_carries_the_traffic_between_its_own_workers_stays`.

## A replacement connection that stalls too costs a rollback (P59)

This has [a page of its own](a-stalled-replacement-connection-loses-the-worker.md).

## Redone supersteps go uncounted (P182)

If the leader is lost with all disks, only the history in the store knows how far the job had come, and that is saved every 2 s. An exact count needs a write to the store before each superstep is shown.
Two runs that differ only in their last moments leave the same store, so no later leader can tell their counts apart. The same holds for a restart of everything before the first checkpoint,
since a worker notes its superstep only beside the files that it keeps.
The test is `only_the_supersteps_of_the_last_two_seconds_go_uncounted_if_the_leader_and_all_disks_are_lost`.
