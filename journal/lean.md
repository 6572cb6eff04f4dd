# The Lean runs

## The questions

One machine has shown that a worker can rank 1.07 billion links in 2,304 MiB. It cannot hold even a quarter of the Lean job, which needs over 300 GB of scratch, and its workers share one disk
and have no network to pay for. So these are open:

1. How long do a load and a superstep take when one core also moves the bytes, over 1 Gbit/s and a disk of 250 MiB/s? Which of the three sets the pace, and how far is it from a bare pass or exchange?
2. Do 4 GiB and 24 GB hold a share with hashed ids, also when the survivors of a loss take more?
3. What do the three losses and the joins cost when a share takes minutes to move?
4. Do components of 62 million vertices a worker fit, and survive the loss of two machines?

The smallest fleet that answers them has 16 one-core workers with the full load each, named as 8 machines. Only the full size then shows 64 peers, more than 2^32 vertices and a store that serves all at once.

## The machines

Each worker had one core, 4 GiB, 24 GB of disk and a link that was capped at 1 Gbit/s. The MTU was 60,000, and the traffic went through a tunnel on the worker's own core. The store was SeaweedFS on
further machines of one core: 24 for the rehearsals, and 64 at full size, where it gave up to 3.5 GB/s during the load. Some hosts were half as fast as most, and which they were changed.

| Bare | Speed for one worker |
|---|--:|
| A pass over the disk, either way | 265 MB/s |
| An exchange among 16 | 74 MiB/s |
| An exchange among 64 | 46 MiB/s |

All runs but the first had `--exchange direct --compress always`. Workers that are named as one machine otherwise relay uncompressed values over links that are real here.

## Rehearsals in URL order

These had 17 billion links, and 14 workers once the first machine was lost. Neither was run to its end, so neither answer was verified.

| Seconds | `880f9b78`, default options | `43401aa0` |
|---|--:|--:|
| Plan | 72 | 89 |
| A superstep | 51 | 23 |
| The second recovery | 230 | 247 |

- **Disk, network and computing followed each other,** and a superstep read 4.5 GB. [Reading ahead and skipping sinks](slow-disks.md) and the direct exchange halved it together. They were not timed apart here.
- **A checkpoint came every third superstep.** [The interval](checkpoint-interval.md) now goes by the job's length, which made that every fifth at full size.
- **The last checkpoint passed `--memory`,** and the kernel killed an executor. `5d33959f` mends that.
- **Sound workers were evicted.** The default `--memory` left about 90 MiB available, the slowest hosts stalled for a second or two, and each eviction cost minutes. A first try at full size
  was given up for that after ten minutes. `6a0b4490` leaves the kernel 640 MiB, and waits longer for a worker with a large share.
- **Making the input on the workers took five minutes,** since a one-core gateway takes in about 20 MB/s. The store's own machines now make it.

## Full size, in URL order

This is [one run](../bench/results/scale/lean/url-order.json) of `9b1f093f`, with `--memory 3343MiB` and `--failure-timeout 5s`, which are what the defaults now come to. **It took 51 minutes, so it misses the aim of 30.**
All 4,310,178,354 ranks were verified, and the worst was off by 1.5e-11 of itself. Only the 24 victims were evicted.

| | Seconds |
|---|--:|
| Load, with the first loss: read 172, build 47, plan 100 | 324 |
| Moving partitions to the first machine's successor: link 14, transfer 105, plan 95 | 213 |
| 54 supersteps, of which 3 were redone, with their checkpoints | 2,140 |
| Recovery from two machines. After 120 s their successors joined, and it began again with them | 332 |
| Write | 62 |
| **Whole job** | **3,071** |

The median superstep took 35.6 s, in which a worker sent 540 MiB and read about 2.1 GB. Bare, those take 12 s and 8 s, and computing took 5 s. **The slowest host's core sets the pace,** because it
pays for all three. Over the job the busiest worker was idle for 8% of the time, and the mean one for 43%. On a typical host the engine's own thread had 43% of the busy samples, and the tunnel 23%.
No partitions were moved off the slow hosts; why not was not traced. To meet the aim with the rest unchanged, a superstep would have to take 16 s.

## Components

This is [one run](../bench/results/scale/lean/components.json) of `40156602` on the same 64 workers: 4,294,967,296 vertices and 5,962,927,625 edges with hashed ids, whose rows were not shuffled. Two machines were killed
together in the first round, and none took their place. **It took 588 s, against an aim of 1,200,** and every label was verified. Loading took 177 s, the recovery 125, the rounds 180 and writing 106.
The last round alone took 152 s, which was not traced. The rehearsal on 16 workers took 536 s and was verified too, but its script dealt one of the four losses 86 s late.

## Hashed ids

Both rehearsals had 17 billion links in shuffled, uneven files. **Neither got past superstep 1.**

| Seconds | `40156602`, with the loss while loading | `8518e035`, without faults |
|---|--:|--:|
| Read | 403 | 371 |
| Shuffle | 195, and all of it again in 460 | 591 |
| Build | 145 | 215 |
| Plan | 325 | 449 |
| Superstep 0 | over 73 | 108 |
| End | Two false evictions; the first cost 19 minutes | [The kernel killed an executor](bugs/large-share-passes-its-memory-limit.md) |

Spools and pages filled the disks in both.

**At full size the job was not run to its end, and no hashed answer of this size has been verified.** The input was 1.11 TB in 16,448 files on 84 machines.

| Seconds | [`ff6c9583`](../bench/results/scale/lean/hashed-unfinished.json), with 11 workers lost while loading | `08f5fc1c`, with none lost while loading |
|---|--:|--:|
| Read | 781 | 538 |
| Shuffle | 1,511 | 591 |
| Build | 436 | 338 |
| Plan | 828 | 322 |
| The whole load | 3,661 | 1,792 |
| A superstep, over ten | 152 (122 to 179) | |

- **The first job** lost its planned machine halfway through the shuffle, and took the successors in at once. Three hosts then vanished unplanned, two near the end of the plan. Whether they were taken back or ran out of memory
  is not known. Those losses and their successors cost about 24 minutes. The job was cancelled after 88 minutes, when it still needed 100 or more.
- **The second** was to verify two iterations. A machine of the store vanished with its part of the input, and the job paused when it had to rebuild a share. On the way it blamed and evicted one worker
  for a file that probably none could read.
- **Memory held:** after three supersteps no worker had passed 3,245 MiB of its 3,343, and none was killed in ten.
- **The slowest core sets the pace.** A worker sent 2,240 MiB in a superstep, which takes 49 s at the bare rate, computed for 21 to 40 s and waited 12 to 29 s for its disk. In a sample of 90 s, during which the graph was probably being saved too,
  the two busiest hosts were idle for 1 and 5% of the time, and a typical one for half of it.

A load of 30 minutes, 51 such supersteps and the losses come to **about three hours, against an aim of 60 minutes and a requirement of two hours.** The bare exchanges alone would take 42 minutes, so the aim needs fewer values to cross,
which only finding the graph's communities would give.

## Hashed ids with label propagation

The questions are whether 4 GiB and 24 GB hold the new renumbering of a full share, what a superstep then costs, and what the three losses cost with guests. One host cannot hold 16 full shares.

**A rehearsal of `abe06d4b` on 16 workers ended after 97 minutes, and all 1,073,351,808 ranks were verified.** The worst was off by 7.1e-11 of itself. That is within the two hours that are required, and misses the aim of 60 minutes.
It had all three losses, and only the six victims were evicted. Its 17 billion links came from `generated:web?scale=24&copies=64&ids=random&order=fetch`, **and not from files,** which would add a few minutes. The full size has not been run.

| | Seconds |
|---|--:|
| The first attempt, until the loss in its third sweep | 847 |
| On 14 workers, until the successors joined and the load began again | 120 |
| Survey | 35 |
| Sampling 359, subscribing 217, enrolling 176 | 752 |
| Six sweeps | 495 |
| Moving the edges | 626 |
| Numbering and translating | 341 |
| Shuffle, build and plan | 298 |
| 53 supersteps, with a median of 31 s | 1,868 |
| Recovery from two machines, with 120 s of waiting for their successors | 331 |
| Write | 135 |
| **Whole job** | **5,848** |

- **The renumbering takes 37 minutes, and the loss repeats 12 of them.** We had projected 18 to 25. The cores were full and the disks nearly idle. [Its page](hashed-at-scale.md#many-homes) has what is known of the cause.
- **The communities do their work.** A worker sent about 370 MiB in a superstep, where it had sent 2,240 at full size without them, and a superstep took 31 s instead of 152.
- **Memory and scratch held.** The workers had 51 GiB at the peak, and 278 GiB of scratch.
- The successors of the first machine got no spools, so the others did 8/7 of each pass. The workers that had notice left by a rollback, and not by a move.
- The loss now comes earlier than in the runs above, since the progress bar gives the renumbering a larger part. Verifying took another 504 s.

## A trillion links, by projection

A thousand such workers would hold 1.07 trillion links in URL order. Nothing of that size has been run.

- The input is 4.4 TB. It takes 39 minutes at the 1.9 GB/s that these workers read, and a store of 30 GB/s would keep it at 150 s.
- A checkpoint is 260 GB, or over four minutes at the 1 GB/s that this store took. The job does not wait for that.
- With more peers, fewer messages are combined. If that means 1.4 times the bytes and the time, the supersteps take 50 minutes.

That is about 65 minutes with the faster store and 100 with this one. It assumes that planning does not grow, and that no host among a thousand is slower than the slowest here.

## What is left

1. Run the hashed job to its end, and verify it.
2. Give slow hosts smaller shares, judged by all of their core's work.
3. Keep what a shuffle has delivered, and what a plan has built, when a machine is lost during it.
4. Find the communities of a hashed graph within the budget.
