# The fleet's runs of version 0.2.0

## The questions

One machine, and [the first runs on 16](sixteen-machines.md), leave these open.

1. Do coded checkpoints work among 800 workers with 86 million edges each, and what do three losses, or a quarter of the machines, cost there? One machine holds 800 workers only with a thousandth of that load.
   This needs the published 100 machines of 8 cores.
2. On 16 machines with a separate store, how does this version compare with `8565f6d` when the two take turns? The emulation has 16 workers, and links that cost no processor time.
3. Do the promises hold when real links are cut and machines lose their power? Six small machines answer that.
4. Does [the hashed Lean job](lean.md) run to its end? Its 1.1 TB of input and its saved graph need 84 disks for the store, beside the 64 workers.

## Sixteen machines

The set-up was that of [the first runs](sixteen-machines.md), with an MTU of 60,000. `08f5fc1c` and `8565f6d` took three turns each, in that order. Every rank was verified, and
[the records](../bench/results/scale/separate-store) have each job's report. Times are in seconds.

| | Whole job | Load | Supersteps | Recovery | Supersteps redone |
|---|--:|--:|--:|--:|--:|
| `08f5fc1c`, no faults | 95.6, 87.4, 106.4 | 39, 39, 50 | 48, 37, 43 | | |
| No checkpoints | 91.4 | 42 | 38 | | |
| Three machines lost | 125.6, 173.5, 145.6 | 39, 57, 52 | 56, 59, 63 | 18, 45, 23 | 17, 1, 18 |
| Two at once | 136.5 | 55 | 59 | 14 | 15 |
| Four at once | 121.4 | 39 | 59 | 14 | 12 |
| `8565f6d`, no faults | 146.8, 195.3, 140.0 | 45, 46, 48 | 93, 116, 84 | 0, 23, 0 | |
| Three machines lost | 176.7, 193.0, 255.0 | 52, 52, 66 | 102, 106, 159 | 15, 17, 21 | 1, 11, 4 |

- **No job started over, and `08f5fc1c` evicted no sound worker in nine jobs.** `8565f6d` evicted 24 in one of its six.
- **The aims of 0.6 and 0.55 are missed, at 0.65 and 0.75.** The supersteps took 0.46 of the old time, but reading took 27 to 41 s in both versions. Two losses at once were not run at `8565f6d`, so that ratio is unknown.
- **Protection cost 1.05 by the median, and 1.16 within the third turn.** One job without checkpoints cannot settle the aim of 1.10.
- **A recovery took 14 s or more, against an aim of 5, and is slower than at `8565f6d`.** The lost share was read from the input again, where `8565f6d` read its saved graph.
  The input went round the store's machines only three times, so a lost share lay on few of them, which may explain the 45 s.
- **A loss in the supersteps redid 12.6 of them on average,** against an aim of 12.

## Eight hundred workers

`08f5fc1c` had one try in the published set-up, with an MTU of 60,000. **It was cut off after 179 s at superstep 9, so nothing was verified.**
Loading took 86 s, in which two reads of the store got no answer for 20 s. The supersteps took 85 s. The leader then went from 799 workers to 607, and named slow or lossy links.

The cause is not known. `8565f6d` did not run on those machines, so a regression cannot be told from a bad network. The store also had 6 volumes for each bucket and machine, instead of 24.

### A second reading

No report, log or counter of that try was kept, so the paragraphs above are its whole record. **They do not settle its cause.** What follows compares them with
[three earlier runs of that size](../bench/results/scale/full-size) at `925d82a`, with the first job of `08f5fc1c` on 16 machines, and with the code. Nothing was run.

| | `925d82a`, 100 machines | `08f5fc1c`, 16 | `08f5fc1c`, 100 |
|---|--:|--:|--:|
| Loading, s | 22 to 27, with a loss | 39 | 86 |
| Reading the input, s | 7 to 10 | 26.5 | Unknown |
| A superstep, s | 1.3 to 1.45, the median | 0.79, the median | About 9.4, the mean |
| Bytes that a machine sent to others, for each superstep | 115 MB | 105 MB | Unknown |
| A worker's links to other machines | 99 | 15 | 99 |
| Retransmission timeouts in the first job | 7,284 | 35 | Unknown |

**What is shown**

- **The eviction did not cause the slowness,** which came first. [Sound machines could be evicted](bugs/machines-are-evicted-for-the-jobs-own-traffic.md) for the job's own traffic, and 24 machines fit that bug's bound of 25. That is no proof that it acted here.
- **The width alone explains neither time.** An earlier version did the same work on as many machines in a third of the time for loading, and in a seventh for a superstep. A machine's traffic hardly grows with the width.
- **One unanswered read holds all 800 workers.** A request to a bucket is given up after 20 s of silence, and no other member takes over a late split. The two such reads cost up to 40 s if one followed the other, and up to 20 s if they overlapped.
  That leaves 20 s or more of the 60 s by which loading was late.
- **The store's fewer volumes need not have mattered.** Six hold 6 GiB for each bucket and machine, and a machine's share was 2.8 GiB of input, and 2.3 GiB of saved graph at `925d82a`. The record does not say what else lay there.
- **The try had 799 workers before the eviction.** If the 800th was lost during the job, one of the two times may include a recovery.

**What is guessed**

- **Lost packets are the likeliest cause of both,** since they would also explain the unanswered reads and the leader's complaint. A link carries about 145 KB in a superstep at this width, which is three packets at an MTU of 60,000, against 15 on 16 machines.
  So few may leave a loss to TCP's timeout, and each barrier waits for the worst of 39,600 links. The first earlier run had 33 times as many timeouts for each machine as the run on 16, but it also lost three workers and saved its graph. The journal does not give its MTU.
- **Uploads may have begun just before the eviction.** A member may start to save its graph once it has computed for as long as it loaded, and the eviction came after 85 s of supersteps and 86 s of loading.
  But at that pace this rule applies only if it spends less than about a quarter of its time blocked or on its links, which speaks against the first guess.
- **A regression is not excluded.** Shared memory within a machine, and coded checkpoints with their 79,200 fragments, have run on 100 separate machines only in this try.

**The code.** No defect of width was found in the assignment of splits, their reading, the shuffle, the choice of routes or the sizes of the links' buffers. The engine's stripes and the sending of fragments were not read.
One size does shrink with the width: without spare memory, each of a worker's 106 connections buffers 19 KiB, which is a third of such a packet. Spare memory raises that, and its effect was not measured.

**Only separate machines can settle the rest.** Run `lockstep doctor` first, and then this version and `8565f6d` in turns on the same machines, at two MTUs, with 24 volumes, and once without checkpoints.
Keep the status, the leader's log and the kernels' counters of a run that is cut off, too.

## Wide jobs on one machine

`6b5a4210` ran PageRank with 50 updates on `generate web --scale 24`, which has 268 million edges, with `--failure-timeout 30s` and one thread for each worker, on 32 idle cores.
One machine was killed with its disks at superstep 14, one was frozen at 26, and one was killed at 38. Each width ran once.

| Workers | Named as machines | Rollbacks | Workers dropped | Answer |
|--:|--:|---|---|---|
| 100 | 100 | 14 to 9, 26 to 22, and 38 to 22 | Only the three that were hit | Verified |
| 400 | 20 | 16 to 7, 26 to 18, and 42 to 31 | Only the 60 that were hit | Verified |

No loss went behind the checkpoint that the status showed as protected. A superstep took 0.13 s and 0.24 s, so the longest rollback redid under 3 s of work.

**400 workers as 100 machines did not fit into the host's 32,768 process ids.** A worker has a thread for each peer that sends it a fragment, and all send at once.
With 256 workers as 64 machines, this version and `eff07101` both used up the ids, with about 105 such threads in each worker. Separate machines do not share that limit.

With links that the job fills, 40 machines had no eviction and no rollback. 128 machines had no eviction, but showed [a rollback for a slow connection to the leader](bugs/a-slow-replacement-loses-a-sound-worker.md).
