# Survivors keep their plans and their connections

## The problem

A lost machine took a hundredth of the work with it, but every survivor linked again and planned again. On 800 workers, a job that lost three machines spent 22 s on
linking, 15 s on "read saved" and 33 s on planning over its four attempts, against 3, 2 and 16 s without faults. Nothing had been saved, and in that case no round reads the
store. So "read saved" was the exchange of inventories, waiting for the member that linked last.

[An earlier page](planning.md) rejected keeping a plan, because all wait for the adopters. That holds only if an adopter plans its old and new partitions together.

## Plans

A member's *home* tape has the partitions that it owned when all last planned afresh, and never changes. The partitions that it has adopted since are its *guests*. They have a
small tape of their own, so the member counts as two senders. A *run* is the mirrors of one tape or relay in one partition.

Each member keeps the coded lists of its home runs. In a new attempt it sends again those whose route has changed, along with its guests' lists, and these are planned by the same code as a
fresh plan is. Relays and owners then join the new runs with those that stay. Both ends judge a run by the routes and owners of the two attempts, so the only new round gathers who has which plan.

| Subject | Decision |
|---|---|
| Which runs stay | The partition is at home, the run reaches the same member, and a relay's row has the same tapes as before |
| Columns | We had meant to give lost partitions to workers of the same column, so that relays stay. It is unnecessary: building the relay buffers of a hundredth of the partitions again costs a hundredth. Without that rule, any owner will do, and so will the loss of one worker, which shifts its row's columns |
| Who adopts | Among the least loaded, the machines take turns. Before, the lowest ranks took all, which were on a sixth of 100 machines |
| Few guests | Up to 1/64 of the partitions, relays pass the guests' batches on unread, and nearly all runs stay |
| Many guests | Relays combine them with their row. All lists are then sent again, and only the tapes and the shards' vertices stay |
| Successive losses and moves | Guests are planned anew in each attempt, so they can go to any member, or back. There is no list of tapes to maintain |
| Histories | They are dropped with the attempt, since a frame may have been coded and never decoded |
| Rounding | Guests' sums get no absolute error, as hubs' messages get none. Sharing it evenly would cost every other sum 3 bits on 16 machines |
| Sinks | The new runs are divided by the usual round, in a plan that has nothing else. The home tape was divided by the same bits |
| Hubs, in-edges, views, properties and shared memory | They never depended on the tape, and are agreed again |
| Direct exchange | Runs go straight to their owners and stay. Between machines nobody could combine many guests, so all then plan afresh |
| Memory | A plan is made to last only if its pages fit in memory with a quarter to spare, and a second time on scratch. Between attempts all of it counts towards the pager's allowance |

All plan afresh if any member lacks a plan of the same attempt, as a spare or a joiner does, or has given up a partition of its home tape. They also do so once guests are over a
quarter, with `--repeatable`, and for programs that settle, have no combiner or change the graph. A member drops its plan after any failure of its own, and after a failed read of scratch.

## Connections

A link's state is not worth keeping: its queues hold megabytes of a dead attempt, and its peers are known by ranks that change. Its connection is, since that saves the handshake.
So each end completes its present segment and sends a *farewell*, which names the new attempt, its author and both ranks. It discards all before the peer's farewell, and then begins a new link.
An end that is still in the old attempt stops reading at the farewell.

Nothing is agreed beforehand. If the peer is new, has missed an attempt or is a zombie, the connection breaks or the farewells differ, and the link is dialled as before. A connection that stays silent is
dialled besides, after a quarter of the failure timeout. Frames still carry their attempt.

A member that never got all of its links keeps no connection. At first it did, and then a worker that could take no call stayed in the job, while the one peer that had failed to call it stayed evicted.

## Measurements

These are from `bench/machines/emulate --steps one`: PageRank of 267 million edges, two workers on each machine, and one machine killed at superstep 25. The versions took turns. The host had a load of 300 to 600 on
32 cores, so times are rough. One job of each version was verified, with a worst relative error of 6e-11. The new version had the kept plans and the spread adoption, but not yet the kept connections.

| | 8 machines at 320 Mbit/s, `923f5424` | Kept, guests combined | 34 machines at 80 Mbit/s, `923f5424` | Kept, guests not combined |
|---|--:|--:|--:|--:|
| The second plan, s | 1.29, 1.08, 1.01, 0.84 | 0.79, 0.60, 0.56 | 0.99, 1.03 | 0.77, 0.73 |
| The recovery, s | 2.99, 2.61, 2.66, 2.55 | 2.51, 2.21, 2.03 | 1.93, 2.08 | 1.84, 1.73 |
| The first plan, s | 1.37, 1.15, 0.80, 0.78 | 0.82, 0.89, 0.73 | 0.76, 0.88 | 0.78, 0.93 |
| Between machines, GB | 1.65 to 1.66 | 1.65 to 1.66 | 4.14 | 4.22 |

- **The second plan takes 0.6 to 0.75 of its time, and the design expected 0.1.** On 8 machines all lists cross the network again, and the guests are an eighth of the graph. On 34, a worker has only 4 million edges,
  and we guess that the dozen rounds among 66 starved processes take most of the time. We did not profile it. The whole job's time differs by less than its noise.
- **Uncombined guests cost twice what we had guessed.** With 2.9% of the graph they raised a superstep's bytes from 43.2 to 46.0 MB, which over 31 supersteps outweighs the quicker plan. The limit was
  1/32 in that run, and is now 1/64: sending all lists again costs about one superstep, and so do 28 supersteps with 3.5% more bytes. One machine of 100 is below it.
- **Kept connections are not measured.** Linking takes only 0.1 to 0.2 s here.

## Next steps

The limits for [combining guests](planning-at-width.md#after-a-loss) and for [a direct exchange](bugs/plans-are-not-kept-with-one-worker-a-machine.md) have since changed.
Points 2 to 4 [have since been built](moves-as-guests.md), which replaces the rules above for many guests and for planning afresh.

1. **Measure on separate machines.** The emulation's handshakes cost next to nothing, and it cannot show what 800 workers gain.
2. **With many guests, merge instead of sending again.** A relay could add its guests' ids to a kept list, and tell the owner only which are new. That would give 16 machines the gain of 100.
3. **Let an adopter build at once.** With sorted input it still takes part in a check of the digest, a round for the survey and a shuffle. Skipping those needs each split's least and
   greatest source in the survey, and a digest for each split.
4. **Moves** keep plans already if only leavers' partitions move. A member that gives up part of its home tape needs a tape whose tiles can be skipped, and send maps that count edges by shard.
   A joiner or a spare could write a home tape of its own while the others keep theirs: `Succession` would mark its row as changed, and its partitions as not at home in the old plan.
5. **Replay** can rely on two things. A run that does not stay is rebuilt with the same mirrors if its row is unchanged, so frames that were logged for a lost owner fit its adopter's receive maps. And the guests'
   batches are a sender of their own. It needs uncombined guests for the replayed supersteps.
