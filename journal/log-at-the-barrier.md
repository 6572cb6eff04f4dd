# The replay's log is written at the barrier

## The problem

The [log](cheaper-replay.md) took 6 or 7% of a superstep's processor time on one host. On separate machines its fresh pages made a superstep compute for 0.42 s instead of 0.28 while it grew.
All of that lay on the critical path, because a member filled its records after its frames had left but before it told the barrier that it was done. Meanwhile the mean worker of the main job is blocked for half of each superstep.

## The options

| Option | Judgement |
|---|---|
| **Write the records while the member waits** | Chosen. A broadcast holds its messages until its partition computes again, so the record can wait that long. A member that would sleep at the end of a hop writes one record for each thread, and looks at its links again. The last member writes its records in the next superstep, each just before it overwrites those messages. That delays the job only if it is the last again |
| **Decode into the broadcast** | Chosen. A replay decoded into a history of its own and then copied that. It now takes 0.85 ns a value in a replay on 32 workers, against the 1.1 to 2.2 measured before, and needs no memory for the history |
| **Keep no log for sums of floats without a declared error** | Chosen. Their second run always differed, unless a spare took the lost share, and a spare that computes a whole share takes as long as a rollback. The README's PageRank is such a program. A combiner of the user's own is still tried, since the engine cannot tell what it does |
| Write after the barrier's note has been sent | With trunks a member has three more hops to pass on, so this would still hold the others up |
| Code against the old broadcast, without a history | Not built. It saves a third of the coder's memory traffic and 8 bytes a sender, but both broadcasts exist only while the partition computes, which is on the critical path |
| Log only the senders that have an edge out of their partition | Not built. We estimate that half of them have one, and the lumps for sinks need all |
| Log the frames that leave the machine | Not built, for [the earlier reasons](replay.md#what-to-log) |
| A pool of the log's own | Not needed. Pruned records are reused as they are, and the first pages of any pool are fresh too |

The time of such a record counts as waited. Otherwise the members that wait most would seem the busiest to the leader.

## Measurements

Eight workers, named as eight machines, ran 30 iterations on 533 million edges with `--checkpoint-every 13`. Each had a core of a busy host, and the versions took turns.

| Seconds | Before | With the first two changes |
|---|--:|--:|
| The mean worker is busy | 7.87, 7.76, 8.45 | 7.59, 7.54, 7.95 |
| Supersteps | 10.3, 10.1, 11.2 | 10.4, 10.0, 10.5 |

So 4% of the work has left the critical path, and the supersteps gain about 2%, which is within the noise. These workers wait for only a fifth of a superstep, and their pages are cheap. The gain should be larger on separate machines, where it has not been timed by itself.
**The log takes as much processor time and as many fresh pages as before.** Its coder is bound by memory, since it reads the messages, and reads and writes their history.
