# Checkpoints outlive processes

**Question.** Checkpoints lived in executors' memory, so every eviction, notice, pause and restart needed a rule of its own to keep them: donors, reserves, salvage and
rescue. Those rules were the largest source of [bugs](bugs/README.md), and a restart of everything still lost the checkpoint. Can one mechanism replace them?

**Answer.** Yes. A checkpoint is now a set of files on the workers' disks, and the leader orders what is protected, uploaded and deleted.
[The architecture](../docs/architecture.md#checkpoints-on-workers) describes it. This page says what was decided on the leader's side, what the tests found, and what is left.

## Where the decisions are

All paths are in `crates/control/src/job/`.

| File | Decides |
|---|---|
| `durability/catalogue.rs` | What the workers hold, from their reports |
| `durability/protection.rs`, `upload.rs` | Which checkpoint is coded or uploaded next, and by whom |
| `durability/retention.rs` | What may be deleted |
| `durability/mod.rs` | The levels, whether a leaver is still needed, and where an attempt resumes |
| `durability/holder_wait.rs` | The one wait, for workers that have part of a newer checkpoint |
| `durability/interval_limit.rs` | A shorter interval when failures outrun the checkpoints |
| `succession.rs` | What follows an attempt that is over |

The simulator checks the invariants in `crates/sim/src/checks/segments.rs`, and `--disks` aims at them. The state-machine tests get disks from `world/files.rs`.

## Choices

- The log holds no hashes. A checkpoint's name has the job's key, the attempt and the leader that began it, and each segment is sealed with its name.
- A worker deletes only what an order names. So a deposed leader's silence deletes nothing.
- Protection rests for three times as long as it took. Uploads come at Young's interval, and half a second apart at least.
- A dead holder is waited for as long as redoing the work would take, a silent one for two failure timeouts at least, and none for more than twelve.
- The last checkpoint waits a second at least for protection before the output is written.

## What the tests found

- A new leader must hear the spares before it chooses, since they have fragments. The files of a worker that was given up count again once it speaks.
- An upload's permit must stay taken until its worker has reported, or a withdrawn order lets one writer too many in.
- A leaver that connected again was told that nobody needed it, before its files had been reviewed.
- A leaver now stays for its files, so it reported the failures that its shutdown caused, and failed the job.
- The stake of the wait grew while the job waited, so a job with nothing to lose waited for the full cap.
- If the store lost every worker's upload of a segment, no later checkpoint was ever stored.
- A member that could not read the workers' files was seated again until the checkpoint was given up. It now goes after two attempts.
- The end of an upload waited for the next report on files, so 2,000 workers stored nothing in 17 simulated seconds. It is now reported at once.
- Damage to the store's copy made the job pass over a sound copy on a worker.

## Checks and faults that were restored

The change of mechanism had dropped four checks of the simulator. They are back, and found no bug in the seeds of `crates/sim/tests/seeds.rs`.

| Check | Planted bug that it catches | First seed of `--peers` | What it excuses |
|---|---|--:|---|
| A safe checkpoint can be read without any one machine | `one-machine-is-called-safe` | 4 | Losses, since it goes by where files were ever written |
| A leaver is let go only if the safe checkpoint can do without it | `leavers-go-unsaved-at-a-pause` | 21 | A leaver after 16 s of notice, or 1.5 s without a leader |
| The store lags by two uploads at most | `store-gets-the-oldest-checkpoint` | 127 | Checkpoints of the last half second, and faults that strike a member or the leader |
| No upload in progress is deleted | `upload-in-progress-is-deleted` | 6 | Runs whose store is put back |

Small seed 5833 failed the first version of these checks, wrongly. A frozen worker woke after the process that had replaced it had left, and the check took their host for gone.

The test of 10,000 small runs asked for two paths that those runs no longer took. A resumption from the store alone was counted only after a lost disk, which they never deal; it now counts when no
worker has a file. A link that is replaced while a checkpoint is saved is now asked of the runs of `--peers`.

Three state-machine tests have their first faults again. One shows the cost of a code: a job that loses three of its six remaining workers at once goes back to its start, unless a disk
returns or a survivor has every segment. The old test had given one survivor all the states by hand.

## What got worse

- A code survives a number of losses in the whole cluster. So a small job can lose its checkpoint to one member and two machines of other jobs, which pairs of copies survived.
  [Partner copies](cheap-protection.md#choices) have since mended that.
- A checkpoint that members take while the next attempt's entry is on its way to a slow log is abandoned. The status never shows it as protected.
- Segments are whole, and are written while the members wait. [Increments](incremental-checkpoints.md) are gone.

## What is left

[Scheduling](scheduler.md), [blame](blame.md) and [the cost of protection](cheap-protection.md) have pages of their own.

The simulator misses the planted `peers-checkpoint-beats-a-newer-in-the-store` in 940 seeds of five kinds; the longer runs have not been tried. `lost-copies-are-not-made-again` has no successor.
Nothing checked that a leader never takes an uploaded segment for lost. These three, and the wait of the last upload, have since got tests in `machines/safeguards.rs` and planted bugs whose names begin with `policy-`.
That name excused the simulator, although the first breaks a promise. So it has its old name again, and the new `--old-disks` catches it in 38 seeds of 40.

## The main job on one machine

`bench/main-job --pin`, with and without `--faults`, on `web` of scale 24 and seed 70108: 16 workers and 50 iterations. The two commits took turns on a machine
that ran nothing else, and every rank was verified. The later one also has the tape and the pinned input, so no difference here belongs to the checkpoints alone.

| Seconds | `8565f6d` | `efba81e7` |
|---|--:|--:|
| No faults | 7.82, 6.84, 6.76 | 7.37, 7.23, 6.71 |
| Three losses | 9.55, 9.42, 9.16 | 10.30, 10.41, 10.41 |
| Of which recovery | 1.59, 1.51, 1.39 | 1.95, 2.10, 1.89 |
| Supersteps redone | 3, 3, 2 | 2, 2, 7 |
| Memory of all workers without faults, GiB | 3.51 | 3.73 |

With the losses the job is 10% slower, and half of that is recovery. The cause has not been traced.

## Open after the last check

The outside check of `d2fe08eb`, on fresh seeds and a busy machine, found no wrong answer and two faults.

- With one of four workers replaced every 3 s and a store of 128 KiB/s, the store got no new checkpoint in 60 s, while the job reached superstep 32,763. The same case had held on earlier commits. It has since been [mended](cheap-protection.md#choices).
- In the audit's round 1799419234, a coordinator that got SIGTERM died of the signal at once. The cause is [below](#what-the-failing-seeds-showed).

The first runs on an idle machine showed two races that a busy one had hidden. The status's superstep fell by one when a member of a new checkpoint was lost, and
the history lacked supersteps if rank 0 died between a checkpoint and its next report. Rank 0 now reports first, but nothing acknowledges that report, so a narrow race remains.

## What the failing seeds showed

| Seed | Cause | Rule |
|---|---|---|
| 2730000576 of `--disks` | Both members came back with old disks, and were the first workers that a new leader heard | A leader that has heard no member waits for the other workers' reports |
| 2730009527 | A worker that was cut off tried its upload again and again, on a permit that the leader had given to another | A permit is a lease. It ends a failure timeout after the last report that the leader has heard, by the worker's own clock |
| 870 of `--crowd` | An order arrived two failure timeouts late, when a link healed | The same lease. Counting from an order's arrival would not have covered this |
| 2730001172 of `--rivals` | Workers came back with more uploads than there were permits, and each kept its permit for its next segment | No upload is ordered while the permits are overdrawn |
| 2730014137 | A leaver read a directive and the end of its connection in one step, and so did not count that directive as contact | Any directive counts |

The job that stood still for 45 s in the audit had finished its supersteps. Its leader's last look at the input hung, which takes 10 s to notice, and a standby then waits eight failure
timeouts, or twice that for its second turn. The members' word now suffices, as it already did against a leader that saw a changed input.

A coordinator died of SIGTERM only if the signal came before its `main`, while `unshare` or the loader ran. In 600 starts with a signal at a random moment, 195 died, and none of them had yet
blocked or caught the signal. None of another 600 died when the starter had blocked it, which a coordinator undoes once its handler is in place.

If the leader is lost with all workers' disks, only the history in the store knows how far the job had come, and that is saved every 2 s. An exact `supersteps_redone` would take a write to the
store in every superstep, so the count can miss those seconds.

The simulator's rolling upgrades showed two more faults. The files on a worker of another build did not count, so a job started over beside its whole checkpoint. Letting members read them, while that
worker got no orders, had the leader release a protected checkpoint in 25 of 600 seeds. Now a worker's build does not matter for its files. And a new leader waited only for members before it granted
permits, although spares upload too.

## What was seen to hold

The author of those fixes ran these checks, on one overloaded machine. The tests are in `crates/lockstep/tests/end_to_end/recovery/losses.rs`.
The runs are of `checksum`, with four workers for each of 8 or 16 `--machine` names and a store of 16 KiB/s. Every answer was right, and the status counted all that was seen to be redone.

| Loss | Programs in the tests | Run |
|---|---|---|
| All executors, or every process | PageRank, `sssp`, `wcc`, Python | 41 of 1,600 supersteps were redone |
| Two machines | The same | 10 of 1,600 |
| A quarter of the machines, or a zone | PageRank | 20 of 1,600, for four of 16 |
| SIGTERM | PageRank, `sssp`, Python, `checksum` | None, for a quarter and for all |
| A machine replaced every 3 s | `checksum`, without the clock | With a store of 2 MiB/s, the job went from 100 to 500, and the store's checkpoint from 1 to 308 |

The simulator passed 3,000 fresh seeds of its default suite and 500 of each of 19 others. The audit's `sigterm` and `connections` ran 222 jobs under 319 faults, with no violation.
Those included 58 stalled connections, and did not show the one that P59 once saw go unreplaced.

Of 133 reproductions of earlier bugs, 128 held and none broke. The other five could not bring their case about, and held once they could:

| Reproduction | Why not | Change |
|---|---|---|
| `saved-graph-is-passed-over-for-a-deleted-input` | It takes a stored checkpoint to mean that the graph is saved, but state now goes first | It waits for the graph too |
| `one-workers-bad-mount-hangs-the-job` | Its fault goes by the path, and the store now creates files through `/proc/self/fd` | It resolves that link |
| `many-jobs-outgrow-the-pods-memory` | The busy machine ran under 1,000 jobs in 70 s | 170 s, and 1,957 jobs |
| `machines-lost-together-start-the-job-over` | The job was done, but the reference's check outlasted the limit | `OMP_NUM_THREADS=2` |
| `sigterm-to-a-ray-driver-cancels-the-job` | Ray was not installed | None |

## Each loss with each program

`bench/loss-costs` ran once, on the leader's code of `5e64401b` in the dev profile, on an overloaded machine. It has twelve machines with links of 1 or 4 Mbit/s, and small graphs.
All 45 answers were right, and 44 runs kept their bound. The cells give the supersteps that were redone.

| Loss | PageRank, of 1,000 | Python, of 1,000 | `sssp --strict`, of 997 | `sssp`, of about 120 | `wcc`, of about 12 |
|---|--:|--:|--:|--:|--:|
| All executors | 12 | 14 | 13 | **21** | 2 |
| Every process | 3 | 14 | 4 | 11 | 8 |
| Two machines | 56 | 44 | 53 | 26 | 9 |
| A quarter | 31 | 50 | 43 | 23 | 9 |
| A zone | 71 | 43 | 49 | 54 | 10 |
| SIGTERM to half, or to all | 0 | 0 | 0 | 0 | 0 |
| A machine every 3 s | 632 | 590 | 219 | 23 | 8 |
| All disks | 105 | 70 | 38 | 8 | 1 |

- **The miss.** The executors of `sssp` were killed at superstep 23, while they took a checkpoint. Every disk had a file of it, but the job resumed from 2. A file has its name before it is whole,
  and a worker reports it only once it is synced. So either the benchmark counted unfinished files, or the leader chose just before the reports came. The logs do not tell which.
- **Churn.** Over ten losses PageRank went from superstep 127 to 717, and its stored checkpoint from 1 to 597. `sssp --strict` resumed from 121 six times before it advanced. The last two programs ended after one loss.
- **Attempts.** Machines that were killed some milliseconds apart often cost two attempts, which resumed from the same checkpoint.
- **The store's lag is a little over two uploads.** Just before each upload ended, the stored checkpoint was 1.98 to 2.29 uploads old, in twelve samples of the three long jobs. The excess is probably the age that a checkpoint
  has when its upload begins. The short jobs had one sample each, of 3.9 and 4.3 uploads, which is 3 and 6 s.

Of the 61 reproductions of losses on a fleet, of starting over and of hangs, 57 held and none broke. Those of hangs ran at `eb68ab41`. Four did not bring their case about: the first three that [an earlier check](#what-was-seen-to-hold) had to adapt,
which ran unchanged, and `recovery-takes-spilled-messages-into-memory`.
