# Replay

## The problem

A lost machine takes a hundredth of the work with it, but all workers computed every superstep since the checkpoint again. On 800 workers, a machine that was lost while the parts were written took the final checkpoint with it,
and supersteps 44 to 50 then took 17 s more. In the job without faults the same loss would have cost 46 supersteps. Its first checkpoint had stalled for 6.4 s, and the budget of 8% had put the second off for 80 s.

[An earlier page](confined-recovery.md) dropped confined recovery because its log waited for the store, and because it needs a deterministic program. Protected checkpoints now prune the log, and a fingerprint checks the program.

## What to log

| Option | Size for a worker of the main job | Judgement |
|---|---|---|
| The coded frames that leave a machine | 0.3 to 26 MB a superstep, by the fleet's counters | Not built. A frame means something only with the plan and the coding's history that it was made with. It needs unchanged rows, uncombined guests and histories that are reset at each checkpoint, and rolls back for part of a machine or a spare |
| **Each sender's one message** | Up to 43 MB a superstep | Chosen. Survivors fold it along the new attempt's own tape, so it serves any plan, owners and coding, and none of that code knows of it |
| The same on scratch, as in `f972dce` | | That would write over 200 MB/s on each machine, and could fill a disk that the job needs. In memory, a log that does not fit is simply dropped |

Workers of the main job have 3 GiB and use 1.3, so we expect the log to hold 25 to 30 supersteps there.

## Decisions

| Subject | Decision |
|---|---|
| Torn barriers | Each partition has its own position. The members replay up to the last barrier that any of them has passed, and a partition that has computed one superstep more recalls it from the log. Nothing is undone, so no values are copied in a superstep |
| A second loss | Guests log as they replay, so they are survivors like any other |
| The last superstep | It is replayed like any other. So a loss while writing needs no wait for the final checkpoint's protection |
| Determinism | Each barrier adds up a hash of all messages and aggregates. A replay that differs is rolled back within its attempt. A program that declares a relative error is compared only by its senders and counts |
| The bound on the error | It is proved superstep by superstep for any rounding, so it holds for a mix of two runs too |
| Counts | What each partition has received is logged, so sent and received messages still meet at every barrier. For that, a frame with addressed messages for several partitions now counts each one's |
| Lumped sinks | Partitions on either side of a torn barrier must have got their lumps in the same way, so the fingerprint covers who has lumped |
| The leader | It knows nothing but a count. All members restore the checkpoint, and replay before they report that they run |
| One machine | A job there does not log. Its supersteps wait for no network, so the copy would show most, and its workers seldom fail one by one |
| The interval | Young's interval grows by the root of a replay's speed-up, which is taken to be 9. A log that is half full ends that, and a checkpoint follows each replay |
| A stall in the first checkpoint | The lesser of two costs counted already, but there was only one. The estimate now stands for the other |

## Measurements

The host had a load of 250 to 350 on 32 cores, and **the new version was an unoptimised build,** which computes 2.5 times as long as the baseline's release build. So these figures give no ratio of whole jobs.
They are from `bench/machines/emulate --scale 21 --copies 4 --megabits 160`: 133 million edges on 8 machines of 2 workers. The versions took turns, twice. One job of the new build was verified, with a worst relative error of 5.5e-11.

| A machine is lost at superstep 25 | `923f5424` | Replay |
|---|--:|--:|
| Killed: supersteps redone | 9, 8 | 17, 17 |
| Seconds for each of them | 0.19, 0.16, as the attempt's mean | 0.11, 0.09, with the restore. Its ordinary ones took 0.31, 0.27 |
| Frozen, in the main job's schedule: supersteps redone | 6, 7 | 16, 16 |

- **A replayed superstep took a third of an ordinary one, where the interval assumes a ninth.** The lost share is an eighth here and a hundredth in the main job, and each replayed superstep still has a barrier. With the longer
  interval, a loss on 8 machines therefore costs about what it did, and the gain is in the checkpoints that are not taken. Only separate machines can show the factor at full size.
- **The log's cost is its page faults.** Copying into fresh memory took 0.85 ms for each MB, and into memory that the log had used before 0.1. That makes 30 ms in a superstep of the main job until the log is first pruned, and 4 ms from then on,
  or about 0.7 s of 120. Huge pages were slower on these virtual machines, at 1.6 to 2.4 ms, and populating a record at once saved only a quarter.
- **A job that waits for no network pays more than 2%.** Four workers with a log that was never pruned took 9.4, 9.0 and 7.5 s of processor time, against 8.8, 7.9 and 7.1 s with `--checkpoint-every 0`. That includes the final
  checkpoint and the saved graph. By the figure above, the log's 320 MB account for 3%.
- In 5,000 fresh seeds of the simulator, members ended a replay 1,714 times, 508 of them at a torn barrier and 87 after the last superstep. They rolled 218 back for a damaged log, and no seed failed.

## What went wrong

- The last machine of several did not replay, since jobs on one machine do not log. A job that has once logged now goes on doing so.
- A replay that a second loss had cut short was not counted when the next attempt finished it. The count now goes by all that was redone since the members last computed.
- A second loss in the round in which the members agree on their positions emptied every log, so the job rolled back. A member now puts back what it had taken out. The test of a second loss had failed in 2 of 6 runs, and then passed 24 of 24.

## Next steps

1. **Make the log cheaper.** [On separate machines](where-the-time-goes.md#what-stands-in-the-way) its fresh pages cost 0.14 s a superstep, and a replayed superstep took 0.2 to 0.9 of an ordinary one. So `24552f02` took the longer interval out again.
   [A later page](cheaper-replay.md) has what came of this and of the points below.
2. **A loss while writing still plans, and stages all parts again.** On 800 workers those took 8 and 7 s. Survivors could keep their staged parts.
3. **Survivors restore the checkpoint only to overwrite it,** which took 0.6 to 1 s on 800 workers. They need just its broadcast, and the log has that.
4. **Copy to the log after sending,** so that the page faults overlap the network.
