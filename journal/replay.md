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
