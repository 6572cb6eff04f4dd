# Handing over on SIGTERM

A worker that its job can spare now leaves by [a move](moving-partitions.md). What follows still holds for a job that must pause, and the figures are from before moves.

## The problem

SIGTERM used to kill a worker as SIGKILL does. Its connections closed, so nobody waited for the failure timeout, but all
since the last checkpoint was done again, though the machine had some 30 s left. A leader's death did cost the timeout.

## What it cost

PageRank on 268 million edges, on 8 workers of 2 threads with a spare and the store in memory. One worker's process group gets the
signal at superstep 90 of 120. Three runs of each, on a busy machine (load average 53 to 111), where a superstep took 0.06 to 0.13 s.
Seconds lost are those of `recovery`, and the supersteps redone at that run's mean. They leave out the extra checkpoint.

| Checkpoints | Signal | Supersteps redone | Seconds lost | The worker is gone after |
|---|---|---|---|---|
| The engine's choice | SIGKILL | 16, 16, 20 | 1.4, 1.3, 1.6 | |
| | SIGTERM | 0, 0, 0 | 0.29, 0.26, 0.19 | 0.05 to 0.26 s |
| Every 50 | SIGKILL | 40, 40, 40 | 4.1, 4.0, 3.2 | |
| | SIGTERM | 0, 0, 0 | 0.34, 0.21, 0.41 | 0.13 to 0.28 s |

A worker that just falls silent (SIGSTOP) cost the timeout of 5 s, and then 11, 1 and 9 supersteps. In one run of 200 workers on a small graph, 67
got SIGTERM at once. They were gone in 0.34 s, for one rollback and one superstep redone. Nothing was measured on a slow store.

## Choices

These were reasoned out, not raced against each other.

**The job computes on while it waits.** Stopping at the snapshot would show no supersteps redone and lose the same time. It would also
need an order that can be taken back. So a hand-over is only the existing order for a checkpoint, followed by an ordinary loss.

**It waits no longer than what is at stake.** A fixed wait would throw away 15 s, when the store is slow, to save a superstep.
The stake is the unsaved supersteps at their mean time, and the loading until there is a checkpoint. The job does not wait at all if a superstep
and a mean upload would take longer than that. No rule can be sure never to lose to a plain rollback, since the store may stall
after the decision; this one then loses about twice as much. The mean misjudges programs whose supersteps differ greatly.

**It waits for a checkpoint of the notice's superstep, not for the next to complete.** The first of a job is of superstep 1, and is
complete only once the graph is saved, which can be many supersteps later.

**The executor ignores SIGTERM from before `exec`.** That is inherited by a user's binary, which a handler would not be. The kernel still
kills it with its worker. A worker under notice leaves without reporting trouble, so a program that exits in a handler of its own does not fail its job.

**A leader says farewell in its beacon.** Standbys already read it, and it works without workers. They now look once a second at least,
where a failure timeout of an hour had them look every 12 minutes. A leader stays while workers are handing over, because
a whole allocation ends with one signal to all, and only a leader can log the checkpoint.

## What failed

The farewell beacon at first had no term, like a standby's. Seed 74159 of 100,000 showed a client then taking a deposed leader's beacon
for the newest, and seeing the job's attempt fall. The beacon now keeps its term, and with that change alone the seed passes. At `99bc5cc`
seeds 0 to 99,999 pass, with 68,650 notices to workers, 22,870 to coordinators, and 3,720 kills in mid-hand-over.
