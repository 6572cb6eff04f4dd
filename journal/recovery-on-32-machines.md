# Where a recovery's seconds go on 32 machines

## The trace

The main job ran on 32 machines of 8 workers. These are the seconds from the start of the new attempt, until the last machine had finished each phase.

| | Link | Read the lost share | Shuffle and build | Plan | Restore and replay |
|---|--:|--:|--:|--:|--:|
| Frozen at superstep 25, with 4 replayed | 0.1 | 4.2 | 0.9 | 1.6 | 1.8 |
| Killed while writing, with 6 replayed | 0.3 | 4.1 | 0.7 | 2.1 | 2.1 |

## The read waited for a repair

The median worker had read its 12 MB after 0.9 s, and the last after 4.2. A machine received about 400 MB in the first three seconds, of which its input was 100, or 200 with the store's own forwarding. We put the rest down to the repair of the checkpoint, whose threads show in the profile.

A code had one fragment for each machine, and just the parity that its guarantee needs. So after any loss every segment survived one machine too few, and no machine was free to take another fragment.
**All segments were coded and sent again,** to tolerate 8 lost machines instead of 7, and the checkpoint that follows a replay made that useless a few seconds later.

| Option | Judgement |
|---|---|
| Put the repair off until the members run | It leaves the job less protected meanwhile, and only moves the bytes |
| Repair only below half of the tolerance, as the graph's fragments do | That weakens the guarantee |
| **One parity fragment to spare, on more than 16 machines** | Chosen. After one loss the checkpoint is still protected, and nothing is sent. Each checkpoint takes 1.3% more bytes on 100 machines, and 9% on 17 |

On 8 machines the spare fragment would add 20% to each checkpoint, which is about what it saves, so small clusters keep their code. A second loss before the next checkpoint is repaired as before.
The test shows that no repair is ordered. What that saves has not been timed on separate machines, and we expect about 2 s of each recovery.

## What did not pay

A restore with its replay took 0.65 s of a worker's processor, of 1.9 s in all. Its profile is flat.

- **Letting survivors skip the restore** would save the decoding, the regenerated messages and two copies, which we put at 0.1 s by that profile. It needs the log to begin one superstep before each checkpoint, and the members to agree on the replay before they restore. It was not built.
- **A replayed superstep** takes about 0.15 s there. On one host, 9% of the restore's and replay's time is the log's decoding, and the rest is folding and coding what the lost partitions await. [Decoding in place](log-at-the-barrier.md) removed the one plain waste.
- **Keeping the survivors' parts** gains nothing in the main job, whose machine dies as it begins to write. Survivors would have to go on writing during the recovery, and later prove that their values have not changed.
  That could save 2 s, but each guest would then be a part of its own, and up to 256 more parts cost about 1 s to publish.
- **Waiting for the last checkpoint's protection** would turn the main job's last recovery into one of 2 s. But that helps only because this loss comes when the writing begins, and it would slow every job without one.

## The loss in the load

Its new attempt repeated nothing but the lost machine's reading. The shuffle then took 8.4 s instead of 0.6, but a slow machine had given up its share just before. Every machine sent 120 to 370 MB, and all waited for another slow one that sent 516.
After a kill alone, the shuffle of 30 workers on one host took 0.09 s, as it does without one.
