# Where the time goes on 800 workers

The newest table is on [the page of the later work on speed](less-for-each-worker.md#the-main-job-on-100-machines).

## The questions

One host cannot answer these, since its links cost nothing and its machines are all equally fast.

1. In each phase, are the machines busy, or waiting for a few? Why are the last ones last?
2. Is the ending's stall of 55 s gone, and what do three losses cost now that parts are written at once?

## The method

The job is PageRank with 50 updates on 4.3 billion pages and 68.9 billion links, as 16,448 Parquet files. It has default settings, TLS on all links, and no spares. There are 100 virtual machines of 8 one-thread workers, which also hold SeaweedFS.
Their traffic passes a tunnel that runs on their own cores, with an MTU of 60,000. Hosts differ by up to a factor of 2, and from minute to minute. Every rank of every job here was verified to 1e-9.

`bench/machines/breakdown` prints the tables, from each worker's log and from the kernel's counts at every half second. A machine has finished a phase when its last worker has. The shares are of all cores' time until 90% of the machines had finished.
*Engine* is Lockstep's time in user mode, *kernel* its system calls and page faults, and *sending* the tunnels and all other programs but the store. The kernel counts programs and stolen time in different ways, so the shares can add up to more than 100%.

## The limit

We take a machine that loses nothing to its host, and a link of 300 MB/s, which is the most that we saw four such machines send each other while reading.

| Phase | What bounds it | Seconds |
|---|---|--:|
| Reading and building | A machine's 2.8 GB of input cross its link. Decoding and building take 2.4 s of each core in user mode, and could run meanwhile | 9.4 |
| Planning | User mode, as measured | 2.1 |
| The first 17 supersteps and the last but one | 2.4 GB cross the link | 8.0 |
| The other 32 | Each takes 0.19 s of computing and 0.08 s of a relay's folding | 8.6 |
| The ending | 260 MB of ranks cross the link, and a commit takes about a second | 2 |
| **The job** | | **30** |

A lost machine adds 2 s at least, so the limit with three losses is 36 s. The processor times are those of our own loops, which [another page](superstep-roofline.md) compares with the memory's bandwidth.

## Before the work on speed: `d2291f4e`

**The job took 223 s, which is 7.4 times the limit.** It was the first on these machines.

| Phase | Begun, s | Half done | 90% | All | Engine | Kernel | Store | Sending | Stolen | Disk | Idle | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Link, and agree | 0 | 4.8 | 4.8 | 4.8 | 2% | 2% | 1% | 7% | 11% | 0% | 77% | All wait for 39,600 handshakes |
| Read | 4.7 | 23.7 | 27.5 | **55.7** | 4% | 8% | 5% | 15% | 16% | 0% | 53% | Its host took 67% of its time, and nobody took its splits |
| Survey and shuffle | 15.5 | 60.8 | 61.2 | 61.4 | 2% | 3% | 1% | 8% | 12% | 0% | 74% | All wait for that reader, and then for ten rounds |
| Build | 60.7 | 65.3 | 66.8 | **74.2** | 23% | 38% | 0% | 6% | 9% | 0% | 24% | Its host took 58% |
| Plan | 64.6 | 88.4 | 88.4 | 88.6 | 9% | 11% | 0% | 8% | 11% | 0% | 63% | Each round waits for the slowest |
| Supersteps | 88.8 | 209.0 | 209.0 | 209.1 | 13% | 5% | 0% | 10% | 10% | 0% | 64% | See below |
| Write the parts | 209.6 | 212.8 | 212.9 | 215.8 | 8% | 9% | 17% | 15% | 9% | 1% | 43% | Its host took 59% |
| Publish, and clear up | 215.8 | | | 223.3 | | | | | | | | The leader's requests |

- **The supersteps are mostly tail.** Added up over all of them, the median machine was busy for 21.5 s, the 90th for 31.4 and the last for 75.1. The mean worker computed for 10.8 s, served its links for 8.9, and was blocked for 90.6.
  Two machines, whose hosts took 56 and 63% of their time, were last in 41 of the 50. They had no more work than the others.
- **The other 45 s are the network's.** The first checkpoint, with its 79,200 connections, stretched two supersteps from 8 s to 22. A superstep that sent 2 MB from a machine still took [25,000 packets](trunks.md).
- **Fresh pages are dear.** The build spends more time in the kernel than in the engine. These machines hand free pages back to their hosts, so touching one shows as stolen time too. On four machines, a first job took 61 s and the same job then took 38.
- **No listing stalled in the ending.** It took 15 s, where `923f5424` took 75 on other hosts.

| Requests to the store, until the reply begins | Count | Median, ms | The slowest 1%, from | Worst |
|---|--:|--:|--:|--:|
| GET | 94,471 | 89 | 1,937 | 8,159 |
| PUT | 9,145 | 415 | 1,680 | 2,956 |
| POST | 5,657 | 71 | 428 | 1,319 |
| HEAD | 4,022 | 43 | 160 | 1,823 |

**With three machines lost the job took 291 s,** on the same machines, now warm.

- The most robbed machine could not keep its links while loading. That cost two attempts and 31 s, and the machine was evicted.
- The frozen machine cost 19 s from the verdict to the next superstep, and three supersteps. Linking took 6 s, and the adopters' slowest read 6.5.
- The loss while writing cost 38 s. Six supersteps were done again, and all parts were written again.

## With trunks, shares, the takeover of splits and replay: `ced44f20`

The questions were what these gain together in turns with `923f5424`, and what the replay's log costs where fresh pages are dear. The machines were new ones. The three jobs ran in this order, once each.

| Seconds | No faults, on cold machines | Three machines lost | `923f5424`, three lost |
|---|--:|--:|--:|
| **Whole job** | **230** | **184** | **400** |
| Load | 45 | 54 | 69 |
| Supersteps, with moves | 109 | 85 | 116 |
| Recovery | | 29 | 39 |
| The ending | 76 | 15 | 176 |
| Machines that left for being slow | 2 | 2 | 0 |
| Retransmission timeouts in the supersteps | 259 | 365 | 25,931 |

**With the losses that is 0.46 of the baseline's time, against an aim of 0.4, and 5.1 times the limit.** Three quarters of the gain is in the ending, where the baseline's listing stalled three times. Before the ending, the ratio is 0.76.

These are the phases of the job with the losses. Rounds that took under a second are left out.

| Phase | Begun, s | Half done | 90% | All | Engine | Kernel | Store | Sending | Stolen | Disk | Idle | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Read | 8.8 | 31.4 | 31.8 | 32.7 | 4% | 4% | 6% | 14% | 12% | 0% | 62% | The quick ones took over splits, so all end together |
| Read again, after a move and a loss | 33.3 | 36.5 | 36.8 | 37.7 | 2% | 3% | 2% | 9% | 9% | 0% | 76% | A fault |
| Shuffle | 37.7 | 40.3 | 40.7 | 43.7 | 11% | 6% | 0% | 5% | 7% | 0% | 70% | Its host took 35% |
| Build | 40.3 | 42.4 | 43.3 | **49.3** | 46% | 11% | 0% | 3% | 5% | 0% | 35% | Its host took 63% |
| Plan | 42.0 | 60.1 | 60.1 | 60.2 | 11% | 7% | 0% | 3% | 5% | 0% | 73% | Each round waits for the slowest |
| Supersteps 0 to 25, and the frozen machine | 60.4 | | | 111.8 | | | | | | | | The attempt was abandoned, so its phase has no end in the logs |
| Read, build and plan its share | 111.8 | 118.0 | 118.1 | 118.1 | 6% | 6% | 0% | 9% | 9% | 0% | 71% | Hosts that took 45 to 63%. The shares are the build's |
| Restore, and replay 13 supersteps | 118.0 | 129.5 | 129.5 | 129.5 | 24% | 7% | 0% | 7% | 7% | 0% | 56% | Barriers |
| Supersteps 25 to 50 | 129.5 | 165.5 | 165.5 | 165.6 | 26% | 8% | 0% | 7% | 5% | 1% | 53% | See below |
| The loss while writing, with 6 replayed | 166.7 | 175.1 | 175.2 | 175.2 | 14% | 7% | 0% | 6% | 6% | 0% | 66% | A fault. The shares are the plan's |
| Write the parts | 175.5 | 178.8 | 178.9 | 179.9 | 9% | 11% | 18% | 15% | 8% | 1% | 40% | Its host took 51% |
| Publish, and clear up | 179.9 | | | 189 | | | | | | | | The store's one index |

These times count from the start of `submit`, which took 5 s. A GET took 264 ms in the median and 1,565 in the slowest 1%, and a PUT 423 and 1,388.

Over all supersteps, the median machine was busy for 34 s, the 90th for 46 and the last for 77. The mean worker computed for 18.6 s, served its links for 12.7, and was blocked for 51.5. The five that were most often last lost 23 to 38% to their hosts, and all had a full share.

### On 16 machines the new version is slower

These have 8 workers each, 11 billion links, and a store on 16 machines of 4 cores. The versions took turns, and every rank was verified.

| Seconds | `ced44f20` | `923f5424` | `24552f02`, with the usual interval |
|---|--:|--:|--:|
| **No faults** | **105, 103, 102** | **89, 79, 63** | **85** |
| Its load | 48, 38, 33 | 35, 28, 27 | 25 |
| Its supersteps, with moves | 48, 57, 64 | 39, 39, 24 | 56 |
| Its ending | 9, 8, 5 | 14, 12, 12 | 4 |
| **Three machines lost** | **175, 136, 113** | **127, 103, 104** | **126** |
| Its recovery | 44, 36, 30 | 16, 15, 17 | 39 |
| Its supersteps redone | 37, 31, 28 | 15, 16, 14 | 19 |

**Both jobs take 1.3 times the baseline's time, by the medians.** Only the ending is quicker. The first job met cold machines, and the hosts grew quicker during the half hour, which favours the later turn of each pair.
A replay counts as recovery, and a rollback's supersteps as supersteps. The log's fresh pages and the moves explain some of the rest, but we have not timed either alone.
With the usual interval, replaying took 6 s instead of 13 to 25. That job's recovery was long because reading the lost shares was.

## What stands in the way

1. **The tail of the supersteps.** The last machine is busy 2.3 times as long as the median. Shares removed the machines that were over twice as slow, and the next ones took their place. Which one is last changes every few supersteps.
2. **The replay's log costs about what it gains.** While it grew, a superstep computed for 0.42 s, and once it reused its memory for 0.28. We had estimated 0.03 s. A replayed superstep took 0.9 s in the middle of the job and 0.3 s at its end on 100 machines,
   and 0.5 to 0.7 s on 16, where an ordinary one took 0.75. So checkpoints are no longer spaced three times as widely for it. The log should touch fewer fresh pages, or be kept only where few machines are lost of many.
3. **A move in the supersteps can cost more than it saves.** In the job without faults, one slow machine left at superstep 18, and the job stood still for 35 s. Its adopters took 18 s to get its partitions, where reading them from the input took 2 to 3 s after a loss. We have not traced that.
4. **The leader's machine can collapse while it publishes.** In that job, its requests took up to 8 s, the workers kept replacing their connections to it, and publishing took 60 s. That machine also has the store's index.
   So the stall of the ending is not gone. [It has a page.](bugs/publishing-can-swamp-the-leaders-machine.md)
5. **The load still takes four times its limit.** Reading takes 20 s or more for bytes that need 9, and building does not begin before it ends. The plan takes 8 to 11 s after the last build, with the cores mostly idle.
   On 16 machines the new version read for 24 to 37 s, and the baseline for 18 to 24. In the one job that we examined, one of the store's machines was slow, and its readers gave their splits up only after 30 s.
6. **Sorted input is sometimes shuffled over one link.** That took 8 s on 100 machines in one job, although a lone sender now gets four times the credit.

The status counts the wait for the last reader as `read_saved`, since wide jobs now read before they are linked. The tables above take the phases from the workers' logs.

## With moves that must pay, and the coded log

The question is whether 16 machines are still slower than with `923f5424`. Both causes that we suspected showed only on separate virtual machines.

Sixteen machines of 8 workers ranked 11 billion links of `web`, with the store on eight machines of 4 cores. Each job ran once, in the order of these rows, and every rank was verified. The new version is `f61e35ef`.

| Seconds | Whole job | Load | Supersteps | Recovery | The ending |
|---|--:|--:|--:|--:|--:|
| `923f5424`, three lost, on cold machines | 142 | 44 | 71 | 19 | 8 |
| New, three lost | **161** | 60 | 74 | 21 | 6 |
| New, no faults | **126** | 42 | 77 | | 6 |
| `923f5424`, no faults | 115 | 43 | 62 | | 9 |

**That is 1.13 and 1.09 times the baseline's time, where it was 1.3, so there is still no gain at this size.** One turn cannot tell those ratios from 1. These are the phases of the new version without faults.

| Phase | Begun, s | Half done | 90% | All | Engine | Kernel | Sending | Stolen | Idle | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Read | 0.9 | 30.9 | 31.1 | 31.1 | 4% | 4% | 9% | 7% | 77% | The store gave 1.5 GB/s, and one read had no answer for 20 s |
| Shuffle | 31.5 | 32.4 | 32.7 | 32.7 | 24% | 15% | 7% | 6% | 48% | Its host took 30% |
| Build | 32.4 | 34.9 | 35.7 | 36.5 | 54% | 36% | 3% | 2% | 6% | Not traced |
| Plan | 34.2 | 42.7 | 42.7 | 42.7 | 22% | 24% | 4% | 3% | 48% | Each round waits for the slowest |
| Supersteps | 42.7 | 120.0 | 120.0 | 120.0 | 26% | 11% | 9% | 6% | 49% | See below |
| Write the parts | 120.3 | 123.8 | 123.9 | 124.6 | 5% | 7% | 11% | 6% | 70% | Its host took 47% |

- **One machine was last in 48 of the 50 supersteps, and kept its whole share.** Its host took 34% of its time, and it was busy for 67 s beside the median's 33. No move was made, so the rule that a move must pay now errs on the other side, or underrates this machine. That cost up to 30 s, and is the first thing to trace.
- **A read had no answer for 20 s in both of the new version's jobs,** in spite of hedging. The store was at its limit, and a hedge goes to the same machine.
- **Replay now works as meant.** All 19 supersteps that were redone were replayed, in 2.4 s for each loss, and no worker gave its log up. Reading and planning the lost shares took the rest of the 8 and 11 s.

The job on 100 machines has not been run with these changes.

## The release on 800 workers

The questions are whether the job is still right at full size after the changes to replay, moves and publishing, whether the ending's stall is gone, and what the new price of a move does among 100 machines.
The budget allows one job, so it has the three losses, and the baseline takes no turn.

**That run gave no figure.** After 270 s the first machine had not reported its share of the input as written, and the budget ended about four minutes later, before any job was seen to end. The logs were to be copied only after the job, so they were lost,
and we do not know whether the store, the generator or the job was at fault. The same script had passed on six machines, and on one machine the generator is as quick as that of `923f5424`. It cost 137 core-hours.
The plan had left no margin, since earlier runs needed six minutes before their first job. **So the release has not run on 800 workers,** and the figures there are those of `ced44f20`.

What was left of the budget allows one more question: is the release still slower than `923f5424` on separate machines, now that a move is priced by the load's work?

## The release on eight machines

Eight machines of 4 workers, which also held the store, ranked 2.4 billion links of `web` without faults. The versions took turns, the release went first, and every rank was verified.

| Seconds | 0.3.0 | `923f5424` |
|---|--:|--:|
| **Whole job** | **90, 90, 75** | **74, 66, 69** |
| Load | 23, 16, 19 | 19, 13, 15 |
| Supersteps, with moves | 62, 65, 48 | 47, 42, 44 |
| The median superstep | 0.92, 0.97, 0.85 | 0.74, 0.72, 0.77 |
| The ending | 5, 9, 8 | 8, 11, 10 |
| Moves | 1, 1, 0 | |

**The release takes 1.21, 1.36 and 1.09 times as long.** By the method above, the limit is about 27 s: 4 for a machine's 1.2 GB of input, 2 for the plan, 19 for the workers' own computing, and 2 for the ending.
These are the phases of the release's last job, which took 2.8 times that.

| Phase | Begun, s | Half done | 90% | All | Engine | Kernel | Store | Sending | Stolen | Idle | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Read | 2.2 | 14.5 | 14.5 | 14.5 | 9% | 6% | 9% | 18% | 15% | 45% | Its host took 29%, and all end together |
| Build | 14.8 | 16.7 | 17.0 | 17.2 | 66% | 21% | 0% | 3% | 3% | 5% | Not traced |
| Plan | 16.3 | 19.5 | 19.5 | 19.5 | 47% | 14% | 0% | 5% | 6% | 27% | Each round waits for the slowest |
| Supersteps | 19.6 | 67.9 | 67.9 | 67.9 | 40% | 12% | 2% | 14% | 10% | 22% | One machine, whose host took 19%, was last in 37 |
| Write the parts | 68.1 | 70.0 | 70.1 | 70.4 | 10% | 10% | 27% | 13% | 8% | 32% | Its host took 32% |

A GET took 88 ms in the median and 1,777 in the slowest 1%, and a PUT 308 and 1,509. The median machine was busy for 36 s of the supersteps, the 90th for 41 and the last for 45.

- **Here the machines are busy, and the release gives them more to do.** Its busiest worker computed for 0.36 to 0.37 s in a superstep, against 0.31 to 0.32, and the interfaces sent 5 to 13% more. The replay's log and the more frequent protection are the likely causes. Neither was timed alone.
- **Both jobs that moved were slower than the one that did not.** Each move was expected to win by a second at most, and only through the credit for [a slowness that is there from the start](a-move-must-pay.md#the-first-prices-were-too-high).
  In the second job the relieved machine did lose 34% to its host, but another that lost 24% then became the last. Three runs cannot tell whether the moves cost time or only marked the worse minutes, so the rule is unchanged. Time it with and without that credit first.
