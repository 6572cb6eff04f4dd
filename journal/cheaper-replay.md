# A cheaper log, and a replay that keeps it

## The problem

On [separate machines](where-the-time-goes.md#what-stands-in-the-way) the [replay](replay.md) cost about what it gained. The log's fresh pages added 0.14 s to a superstep of 0.28, and a replayed superstep took up to 0.9 of an ordinary one.

## The log was evicted before it was used

We had blamed the barriers. But an empty round takes 17 ms, and the 800 workers spent 24% of the replay in user mode, which is 0.2 s a superstep: all that an ordinary one computes. So the survivors were computing again.

The log is the first thing to give way in the pager, and the plan's admission took all the working memory that it would like. That is three times a builder's, which we put at 1.2 GB of the main job's 3 GiB. The partitions of tests and emulations are
too small to show it. Four threads give the same proportion on one host: with 267 million edges on 4 machines of 2 workers and `--memory 1300MiB`, **0 of 12 supersteps were replayed, and now 13 of 13 are.** No log of the 800 workers says
which of them kept theirs, so for that job this is an inference. A worker that loses its log in a recovery now says so.

An attempt that can replay sets aside what its pager holds, and a quarter more for guests, in reading, building and planning. It still leaves those stages a quarter of their spare memory.

## What the log keeps

| Option | Result |
|---|---|
| Keep the frames that were sent | Not built. They are fresh pages too once they are kept, and fit only the plan that made them |
| Reuse the load's memory | There is next to none: the peak of a job without a log came in its supersteps |
| Touch pages ahead on an idle thread | Not built. A starved thread would hold the address space's lock against the computing one |
| Keep no log on few machines | Not needed once the rest holds |
| The links' coder | Built, and replaced before it landed. It took 0.55 of the fresh pages, but 3 to 5 ns a value, which on 800 workers is about what those pages cost |
| **Rounded differences, packed vertically** | Chosen. It takes 1.6 to 2.0 ns a value to write and 1.1 to 2.2 to read, on a host where a copy took 1.0 |
| **Fill a record once the frames have left** | Chosen too. The log grows in the early supersteps, which wait for the network |

The log may spend half of a superstep's relative error, and the links of a replayed superstep get the other half. So the bound holds for any mix of first runs and replays. A program that declares no error is logged as before, behind its frames.
Each checkpoint begins new chains of differences. The checkpoint after a replay comes one superstep later, since rounded messages fit no rule by which a checkpoint could regenerate them.

These are 50 iterations on 133 million edges and 8 million vertices, on 4 machines of 2 workers, once each. The counts are of all executors together.

| | `--checkpoint-every 0` | Every 20, `5c293fdc` | With the links' coder | Now |
|---|--:|--:|--:|--:|
| Page faults in a superstep | 906 | 5,608 | 3,428 | 2,891 |
| Growth in the supersteps, MB | 266 | 1,107 | 822 | 564 |

A log that is never pruned takes 19 MB a superstep, where a copy takes about 40. The differences shrink as ranks converge, which this graph does quickly. Rounding alone leaves 6 of the 8 bytes on any graph.
The processor time differed by less than the host's noise.

## The emulation

This is `bench/machines/emulate --scale 21 --copies 4 --megabits 80 --store-megabits 400`: 8 machines of 2 workers, with a quarter of the design's edges and of its bandwidth. The versions took turns on a busy host, and every answer was verified.

| | `923f5424` | Now |
|---|--:|--:|
| Seconds of supersteps with `--checkpoint-every 0` | 19.1, 19.6, 19.3 | 20.0, 19.7, 19.6 |
| The same with the default protection, over those | 1.09, 1.02, 1.11 | 1.02, 1.01, 1.03 |
| The whole job, likewise | 1.10, 1.02, 1.11 | 1.08, 1.07, 1.06 |
| Seconds that a killed machine adds to the job | 8.2, 10.0, 7.7 | 6.0, 10.5, 6.3 |
| Seconds for a replayed superstep, with the restore | | 0.19, 0.21, 0.10 |

**The supersteps meet the aim of 1.05, and the whole job does not,** because the last checkpoint shares the links with the parts. **A kill costs 0.76 of the baseline's by the medians, and misses the aim of 4 s.** Reading the lost eighth takes 1.3 to 1.9 s, planning
0.6 to 0.8, and the replay 0.7 to 1.9. The later supersteps add 2 to 5 s: they have a machine less, a checkpoint, and at first no histories for their coding. An ordinary superstep took 0.33 s.
The gain of filling records late was not measured by itself, and nothing here has run on separate machines.

The records are now [written at the barrier](log-at-the-barrier.md).

## What is not built

- **Streaming the replay without barriers.** Guests need each other's messages in every superstep, and lie on nearly all machines so that each has little to do. A barrier among them is a barrier among all.
- **Keeping the survivors' parts after a loss while writing.** On 800 workers that loss came 1.1 s into writing and cost 8.5 s, so only 1.1 s of writing was done twice. Parts that were under way end with their attempt, and finishing them first
  would only put the recovery off by as much. A gain needs survivors that write while the guests are built and replayed, which is 3.5 s at most.
- **Shared connections for fragments.** See [that page](fragment-connections.md). The handshakes take 75 ms of each worker's time, and a checkpoint's bytes 2.2 s of each link. Nothing yet shows that the handshakes are what stretches a superstep,
  and only 100 machines can.
- **Survivors that skip the restore.** They need the broadcast before the checkpoint, which the log has only as a difference.

## Wrong guesses

- We suspected that guests on many machines would make most stripes awaited. Stripes follow the ids and not the owners, so they do not.
- A first try at showing the eviction only lowered `--memory`. That job did not replay either, but it had no log left when the loss came.
