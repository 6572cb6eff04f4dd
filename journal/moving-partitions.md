# Moving partitions

## The problem

Three things were wrong, and each needed partitions to change owners without a failure.

- A worker at half speed made the whole job half as fast. The only remedy was eviction, which began at 2.5 times and cost a rollback.
- A worker that came back after a loss stood by while the job ran short, until the next loss.
- SIGTERM waited for a checkpoint in the store, and then did again whatever had been computed since its snapshot.

## A move is an attempt

The members stop at a barrier, and the coordinator logs a new attempt. The alternative was to change owners within an attempt, which would save making the links again.
It would also need a second kind of fencing, and a second way for partitions to travel. It was not built: in the one move that was traced, on `web24` from 8 workers to 16,
an old member needed 165 ms to end its attempt and link again, 294 ms for transfers and new copies, 128 ms to plan and 38 ms to restore (load average about 90). The checkpoint before it took about 100 ms more.

**A stop is an ordinary checkpoint on the peers.** Copying the state of members that stay is not needed if all goes well. It means that a fault in a move redoes nothing,
and that the members agree to stop in the all-reduce that every checkpoint has, so the engine's vote did not change.

**A leaver's holder may be leaving too.** The same all-reduce names the leavers, and a leaver then sends to a member that stays. With a spare, its partitions take two hops.
One would do if the order carried the next placement, but an order is a few bytes that are sent with every heartbeat.

**Members wait for 3 s, and each gives up alone.** The next barrier holds those that go on until the rest do. A move that is logged after that is still correct, but goes back to the stop or to
a later checkpoint. The leader logs that as a failed move before the status shows it, since `attempt` must not fall when another leader takes over.

**Notices are gathered for 250 ms.** A signal to a whole allocation reaches workers at slightly different times, and such a job needs a checkpoint in the store, not a move.

## When to move by speed

The rule is that of ski rental: uneven speeds must have cost as much as a move, and the supersteps left must win it back. The cost is measured on each move.
What follows was found with a model of a job in `crates/control/tests/machines`, not on machines.

- *A wrong guess: one dead band is enough.* Speeds within a quarter of the median counted as equal. On 100 machines whose speeds were spread evenly over a factor of two, with 30% of noise, nothing
  ever moved, because relieving the few outside the band left the next slowest as slow. Now a change by a quarter only opens the question, and differences of a tenth that have lasted for six windows are then evened out too.
- *A wrong guess: the gain follows from the speeds.* A slow worker was relieved while the owner of five times the work held the job up anyway. The gain is now worked out from the measured busy times, window by window.
- *Partitions were never given back.* After relief, the busiest member holds 17 partitions instead of 16, so the gain is 6%. The first version capped one side of that difference at a pace that is counted in whole supersteps, which is probably where it was lost. The gain is now a ratio.
- *An eviction seemed to have helped before it had happened.* While evicted members wait for the barrier the old attempt goes on, and its mean pace includes the time before the fault. An existing test of the backoff found this.

**Saturated cores moved partitions and evicted sound workers.** In test suites at load averages of 300 to 1,100, workers with supersteps of microseconds were found 2.3 to 31 times as slow.
The model had had only mild noise. A member must now stand out by 2.5 times the mean swing between windows, the move must gain a tenth in every window, and an eviction takes six windows.

**A new leader took a completed move for a failed one,** as the audit found. It compared where the attempt had resumed with the last superstep in the log, which was far past the move.

A member that is 2.5 times as slow still leaves, if a spare replaces it or it is under a tenth of the job's speed. Every barrier waits for it to be scheduled, however little it holds.

## Which partitions

Shifting every boundary would keep each member's range in one piece. For one of 16 workers at half speed it moves 20 partitions instead of 8, by counting, and with many uneven machines the
shifts add up along the ids. So only what exceeds a member's share moves, from the ends of its runs. Contiguity is kept where traffic depends on it, which is between machines: partitions are
assigned to machines first, and stay on their machine if its other workers have room. A member gives up its shortest runs first, so that a worker which recovers or returns gets its own range back.

## Joiners

A job that asks for more workers than the cluster has ever had still fails, as that is usually a slip, unless `--min-workers` says that fewer will do.
An evicted worker cannot be measured while it is out, so it is simply tried again once the job has missed it for as long as a second eviction would cost, and for twice as long each further time.

## Figures

`bench/moves` ran 200 iterations of PageRank on `lockstep generate web --scale 24`, with 16 workers of one thread, and verified every answer. Times are in seconds.

On a quiet virtual machine of 32 cores, in three alternating trials of `53c31a1` and of `8c37d4c`, which is from before moves:

| | Total | Last supersteps, ms | Moves | Total before | Last supersteps before, ms |
|---|---|---|---|---|---|
| Healthy | 23.8, 24.1, 23.5 | 100, 101, 98 | 0 | 23.2, 23.0, 23.2 | 104, 105, 105 |
| A busy loop on one worker's core | 25.0, 25.6, 25.8 | 102, 104, 103 | 0 | 20.0, 24.7, 24.4 | 87, 109, 107 |
| 8 joined by 8, with 5 s in the queue | 32.5, 31.8, 30.3 | 106, 103, 105 | 1, within 2 supersteps | 29.5, 27.6, 32.8 | 110, 100, 125 on 8 workers |
| SIGTERM | 26.4, 26.2, 25.5 | 112, 110, 107 | 1, within 3 supersteps | 24.0, 23.8, 24.3 | 110, 107, 110 |

**These say little about the gain.** On that machine 8 workers were as fast as 16, and the busy loop hardly slowed the old code, so something that the cores share, probably the memory's bandwidth,
set the pace. Spreading the workers over every other core did not change that: with the busy loop the job took 1.04 to 1.06 times as long, and was relieved in one trial of three.
The join gained nothing there, since its gain is estimated as if cores were independent. SIGTERM cost about 1.5 s more than before, with a fast store in memory and no superstep redone either way.

On a machine where cores did set the pace, but which others kept busy (load average 90 to 800), `b8bac92` was run once or twice. That is from before the rule about swings.

| | Total | Last supersteps, ms | Supersteps until the last move | Moves |
|---|---|---|---|---|
| Healthy | 14.0 | 60 | | 0 |
| A busy loop on one worker's core | 16.9, 18.0 | 66, 66 | 15, 13 | 1, 1 |
| 8 joined by 8, with 5 s in the queue | 25.8, 24.5 | 72, 66 | 6, 1 | 2, 1 |
| SIGTERM | 16.0 | 67 | 5 | 1 |

There the slow worker cost 1.21 and 1.28 times, against a target of 1.2, and supersteps after the join took 1.20 and 1.09 times those of a fresh 16, against 1.15.

## What is left

- Speeds are measured only in supersteps, so a slow worker still slows the loading.
- A window's mean hides a different slowest member in each superstep, and computing that overlaps with the network counts in full. Both overstate the gain.
- A move ends the uploads that are under way, and they begin again.
- The whole exchange is planned again, however few partitions move.
- Only relief has been [measured on separate machines](runs-on-separate-machines.md#dense), where a worker at half speed cost 1.17 to 1.21 times. One of those three jobs waited 62 supersteps before it moved.
