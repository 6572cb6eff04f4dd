# Earlier runs under faults

These are the runs of the audit, the campaign and the simulator before 0.2.0. [The list of promises](../audit/promises.md) has the latest check.

## The audit

[The audit](../audit/README.md) was written from the documents alone. It lists the promises, says which it cannot check, and holds a
record of what clients sent and got back to the rest. Its answers come from a reference of its own.

**On one machine,** `scripts/audit --seed 15000` at commit `afc94cd` found **no violation**, and caught all 64 forgeries. Those are the seeds that had
failed before that commit's fix. Most earlier runs with fresh seeds found something, so another may too.

Its 24 clusters of ten workers ran 1,456 jobs on small graphs: 1,164 were done, 71 were cancelled, and 221 failed as they had to, for a bad program or a changed input.
A fault hit 576 of them, of which 270 rolled back, 533 had TLS on their links, 154 were on S3, and 110 were a user's Python or Rust.
The record has 24,060 statuses, 2,666 listings of outputs, 46 of them in the middle of a commit, and 5,670 attempts by strangers.

| 822 faults | To workers or executors | To coordinators, alone or with workers |
|---|--:|--:|
| Killed | 116 | 63 |
| SIGTERM | 144 | 143 |
| Frozen beyond the failure timeout | 85 | 50 |
| Cut off from other processes, mostly one way | 77 | 18 |
| Cut off from the store | 19 | 20 |
| Killed after saved files were damaged | 50 | |

In the other 37 the store was away, slow or full. Earlier commits had 12,312 more jobs, of which faults hit 5,146. Those runs found
no wrong answer and no lost output, and [nine lesser violations](audit.md#what-it-found):

| Violation | What changed |
|---|---|
| The queue showed one job beyond its bound | The code |
| A replaced leader that could still see the store gave an old status by HTTP, and showed no doubt | The code |
| So did one that had just woken from a freeze | The code |
| A leader in doubt gave an old status without first trying the store for a second | The code. The check also finds seven of these in the older records of rounds 1, 4 and 5 below |
| A new leader began an attempt without a sound member that was about to find it | The code |
| A new leader took sound workers for lost, which could not find it because the store had gone down | The code |
| Code that is sent again stayed in the store | The guarantees and the check: it stays until a sweep |
| So did a write that came after its job's end | The same |
| Three transfers were counted with a bound of two, as frozen workers woke | The guarantees and the check: a lost worker that wakes finishes its transfer on top of the bound |

**With compression, communities and uploads,** 115 rounds of all themes at `a4f10cc` and `8e3147c` ran 3,438 jobs, of which a fault hit 1,355 and 543 rolled back. They found
no wrong answer, no lost output and no hang, and [ten lesser violations](audit.md#compression-communities-and-uploads). The first two kinds have [since been fixed](noticing-failures.md#false-evictions), and [so has the third](bugs/upload-left-by-a-cut-off-worker.md), unless the worker dies too. The documents now state the last as a limit:

| Violation | Times |
|---|--:|
| On three workers with `--exchange relayed` and full links, a sound worker was evicted as slow. This needs no fault | 2 |
| A sound worker was evicted when an attempt began beside a machine that lost 20 or 30% of its packets | 2 |
| A worker that was cut off from the bucket one way left an incomplete upload | 2 |
| A scrambled crawl with only 7,000 vertices for each worker was not searched for communities | 4 |

**With copies on peers and moves,** 40 rounds of all themes with fresh seeds at `fa19da6` found **no violation**, and caught all 92 forgeries. They ran 1,182 jobs under 923 faults.
A fault hit 452 jobs and 216 rolled back, and partitions moved 121 times, though never for a slow worker. Another 118 rounds with 2,793 jobs, on earlier commits and up to `3b8fc12`, found no wrong answer, no lost output and no hang,
and [seven lesser kinds of violation](audit.md#copies-on-peers-and-moves). The recorder has not been run on separate machines with copies and moves.

| Violation | State |
|---|---|
| A new leader took a move that had succeeded for a rollback | Fixed |
| The status said `running` for a moment with fewer than `--min-workers` | Fixed |
| Checkpoints stayed in the store after a job that had moved partitions | Fixed |
| A new leader took sound members for lost, because a paused job listed dead workers of the same names | Fixed |
| A sound worker was evicted when an attempt began beside machines that lost packets | Fixed |
| A coordinator that got SIGTERM 8 ms after it was started did not exit with 0 | [Fixed](bugs/sigterm-at-the-start-kills-the-process.md) |
| SIGTERM to a worker a few supersteps before the end raised `attempt`, though no superstep was redone | Fixed |

**On 16 separate machines,** with two coordinators, SeaweedFS, TLS and a failure timeout of 5 s, [`audit/record`](../audit/README.md#on-separate-machines) ran 1,571 jobs, and
the checker of the time found **no violation**; the present one finds the seven old statuses above, and [ages that a new leader had forgotten](bugs/a-new-leader-forgets-a-jobs-age.md). 1,255 were done, 93 were cancelled, and 223 failed as they had to. A fault hit 173, of which 70 rolled back, and
34 were a user's Python or Rust that finished. All 35 processes that got SIGTERM exited with 0, within 1.5 s.
**These rounds ran before the fixes of the bugs in [the journal](bugs/README.md), and have not been repeated on separate machines.**
`audit/check bench/results/audit/1` judges a round's [record](../bench/results/audit) again, and its `faults.jsonl` has the schedule.

| Round | Commit | Seed | Jobs | Hit | Faults |
|---|---|--:|--:|--:|--:|
| 1. Power, partitions, pauses and SIGTERM | `cbff3ff` | 11 | 495 | 68 | 24 |
| 2. The store, lost packets and destroyed machines | `cbff3ff` | 12 | 600 | 43 | 17 |
| 3. `checksum` on 268 million edges, under eight faults like round 1's | `058ef42` | 13 | 6 | 5 | 8 |
| 4. The first half of round 1's faults | `058ef42` | 14 | 218 | 27 | 12 |
| 5. The same again | `62427e9` | 15 | 252 | 30 | 12 |

| 73 faults | To workers | To coordinators, alone or with workers | To the store |
|---|--:|--:|--:|
| Power lost, by anything from one machine to all | 11 | 10 | |
| Destroyed, and replaced by an empty machine | 2 | 1 | |
| SIGTERM | 6 | 3 | |
| Frozen for 10 to 30 s | 6 | 4 | 2 |
| Cut off, or the cluster split | 5 | 5 | 1 |
| Cut off one way | 6 | | 1 |
| Cut off from the store | 1 | 3 | |
| 2 to 30% of packets lost, or a slow link or disk | 2 | 1 | 3 |

Round 2 was stopped during the recorder's last look, so its record has neither the store's last listing nor the prepared graph's last hash, and `check` exits
with 1 for a forgery that it therefore believes. [A tap's false alarm](faults-on-machines.md#the-audit-on-16-machines) is kept beside it. Rounds 1 and 2 had the recorder from before `673be27`, which could miss an old status.
A first pass on three earlier commits had 1,016 more jobs, 145 of them hit, under 61 faults, and no violation either.

The store's power was not cut, since SeaweedFS does not sync its index. In its place `bench/machines/power-cut`, at `cbff3ff`, cut that of a machine with the store and the
output in folders **12 times**: at a checkpoint (6) or at `done` (6), half of them on a slow disk. Each cut lost 12 to 41 files that had not been synced, and nothing that had been confirmed.

## Longer runs

These are too long for `scripts/test`, or need other machines. They ran before the fixes of the bugs in [the journal](bugs/README.md), and broke no promise except as told below.
[The list of promises](../audit/promises.md) has the later runs, some of which failed.

- **The campaign,** in 40 rounds at commit `85f1bbf`, from seed 1799095017. They had 160 jobs, half of them with relayed
  exchange; 503 faults, 302 rollbacks and 18,359 statuses. Earlier commits had over 1,500 more rounds, with over 18,000 faults.
- **Its second suite,** in 40 rounds from the same seed and commit: 200 jobs and 941 faults, 61 of them while regions were being found;
  132 rollbacks of `sssp` and 67 of `wcc` went to a checkpoint midway. Earlier commits had over 300 more rounds.
  One, before `6d7dce1`, failed: a job that settled was not done in three minutes, because its stride had collapsed. Bugs planted
  by hand were each caught: a snapshot without held-back messages or without responses, and a job that ends while holding some.
- **Its third suite** failed 5 of 40 rounds from that seed and commit, by [a thread that panicked](fault-campaign.md#what-was-found)
  as its executor became a user's binary. `058ef42` mends that and changes no other code. There the same 40 rounds pass, and 20 from
  seed 1799095900: 240 jobs, 1,012 faults and 574 rollbacks. Of the jobs, 87 were in Python, 44 were a user's Rust binary,
  61 had string ids and 13 initial values. Earlier commits had over 170 more rounds.
  A bug planted by hand, aggregators that were not restored from a checkpoint, failed 6 rounds of 10.
- **The simulator,** at `85f1bbf`: seeds 97,000,000 to 97,999,999 pass, with 1.87 million jobs and 958,477 rollbacks, and all 17
  bugs that were planted by then are caught. Seeds 120,000,000 to 120,999,999 pass at `62427e9` (`lockstep-sim --from 120000000 --seeds 1000000`). At `4695950` four of another million had failed, by [two bugs](simulator.md#bugs-found) that are
  mended: coordinators took the lead from each other for ever, and a paused job's superstep rose. Earlier millions found rare cases
  too, so a fresh one may find more.
  Four seeds on 2,000 workers pass at `a22eb56`, as 16 did at `0adad02`.
- **1,000 worker processes** on one machine, with one killed while loading, one frozen and one killed while
  writing: `bench/main-job --workers 1000 --faults wide`. [Four runs](../bench/results/scale/one-machine-1000.json)
  on 268 million edges ended on 997 workers with the right answer. Each did 25 supersteps again, since at this
  width so short a job seldom has a checkpoint between its first and its last. Two more at `0adad02` redid 25 and 27.
  One at `058ef42` with `--tls always` also ended on 997 with the right answer, and redid 25.
  The third kill waits for the first staged part: [a little earlier](faults-on-machines.md), within the last
  checkpoint, it brought the supersteps redone to between 73 and 80.
- **16 one-core machines,** before TLS and [the audit](#the-audit), with the store, the input and the output in S3: 8 jobs, 5 of them relayed, on 268
  million or 1.07 billion edges, under the 24 faults below. Only a fault's victims ever left a job.
- **12 earlier power cuts** of a machine with the store and the output in folders, half of them on a slow disk. Every
  process was frozen at the first status that showed a new checkpoint (6) or `done` (6). Each job resumed from
  that checkpoint, or stayed `done` with the same output, while files written beside them without a sync
  were lost. With `fsync` turned off, 4 jobs of 4 were lost, and the checker said so.

| Fault on separate machines | Times | What it cost, with a failure timeout of 5 s |
|---|---|---|
| A worker loses power | 5 | a rollback |
| All 16 lose power at once | 1 | a pause until they were back |
| A worker's machine is destroyed, and replaced by an empty one | 2 | a rollback; once a pause, for too few workers |
| A worker is paused for 30 s | 2 | the timeout and a rollback |
| Packets are lost one way: to the workers, from the coordinator, from the store | 3 | that one worker and a rollback |
| 2% of packets are lost between all workers; 25% of one worker's | 2 | slower supersteps |
| A worker's disk, or the store's, is slow | 4 | nothing while the page cache hid it; with a small cache, a slower load |
| The leader loses power or is paused, with a standby | 3 | about the timeout without a status, and no rollback |
| The standby is lost, and then the leader | 2 | no status until one was started again |

`audit/check` checks [the clients' records](../bench/results/scale) of the last two, and a test runs it.
