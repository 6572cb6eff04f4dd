# Where the time goes on 800 workers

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
- **The stall of the ending is gone.** It took 15 s, where `923f5424` took 75 on other hosts.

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

## The next questions

1. What do trunks, shares by speed, the takeover of splits, kept plans and replay gain together, in turns with `923f5424` on 100 machines, and on 16 with a separate store?
2. What does the replay's log cost where fresh pages are dear?
