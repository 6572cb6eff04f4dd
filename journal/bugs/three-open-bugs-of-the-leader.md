# Three open bugs of the leader

None costs an answer. Each has a deterministic test that is expected to fail, in `crates/control/tests/machines/known_issues.rs`.

## A sound machine is left for a slow link (P57)

It happened once, in the audit's round 1799438435. Eighteen more jobs on six layouts of uneven machines, with every link capped at 20 Mbit/s, did not show it again, so **the cause is a guess.**

Those jobs did show how much the workers of one machine send each other: up to 97% of PageRank's bytes. Where such workers have links of their own, as in the audit, that traffic fills them, and
`slow_links` does not count it. The test gives a machine that share, and the job leaves it.

Adding those bytes to `Observations::loads` is not enough. Loads are compared with the median machine's, so an equal amount on every machine would take the excuse from one that owns a hub.
The bytes must be charged as a share of each host's link, and only where the addresses differ.

## A replacement connection that stalls too costs a rollback (P59)

A worker has one replacement under way, however long that takes, so that [a slow coordinator gets one more call from each worker](../control-connections.md) and no more. A replacement whose SYNs are
dropped fails after 2 s, and one that stalls in its handshake after 10 s. The default failure timeout outlasts only the first.

This would explain the one breach at `6245e1f`, where the check's own firewall rules were suspected of blocking the new connection. That was not confirmed. A single stall is survived at every
phase of the heartbeat, which `a_connection_that_stalls_costs_no_attempt_whenever_it_does` shows.

The fix is a second replacement after twice the wait. It doubles the calls on a slow coordinator, so it needs a measurement with 800 workers first.

## Redone supersteps go uncounted (P182)

If the leader is lost with all disks, only the history in the store knows how far the job had come, and that is saved every 2 s. An exact count needs a write to the store before each superstep is shown.
