# A worker's own stripes wait until the barrier

**Problem.** In the trace of 100 machines, the last worker of a superstep was blocked for 0.01 s, and a different one was often last in the next. Yet the last 30% of its computing
was for its own vertices, which no peer waits for. In a model of that trace, letting the others go a quarter of the computing sooner saved 4 to 5% of the supersteps.

**Choice.** This is a fuzzy barrier. A worker ends its hops as soon as it has sent all that is for others. It does [its own stripes](../crates/engine/src/strict/own_stripes.rs) one at a time while
it would have waited, and the rest once the barrier has opened. The superstep's arrivals reach the inboxes only after that, so checkpoints, replays and the bits are as before.

- Only the last wave's stripes can wait, since the others' bins have been overwritten. So waves are now cut from the end, and the last is the full one.
- That time counts as computing. As waiting, it would have made every other worker look quicker than the slowest, and would have counted against the links that it awaited.
- A tape on scratch keeps its order, which serves the disk. So does a superstep in which only some vertices send.

## What it gains

[The large job](cheaper-supersteps.md#the-method) ran 40 updates on eight cores that other work kept interrupting, which gives it a tail that moves. One binary took turns with a switch.

| Seconds of supersteps | First turn | Second | Third |
|---|--:|--:|--:|
| Own stripes before the barrier | 10.95 | 11.83 | 12.93 |
| At the barrier | 10.85 | 10.64 | 11.37 |

The aggregates had the same bits in all six. The load on the machine rose meanwhile, so these turns show only that it gains something. It has not been timed on separate machines.
It cannot help against a machine that is last in every superstep.

## Not built

Decoding and folding arrivals while waiting would move another 7% of the work. But it reads the histories twice, and the slowest worker never waits.
