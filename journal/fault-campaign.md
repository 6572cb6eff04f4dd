# Faults on real processes, and the random campaign

`scripts/campaign [ROUNDS [FIRST_SEED [ROUNDS_AT_ONCE]]]` repeats it. The list of promises was taken from the
requirements and the documents, by someone who had written none of the engine.

## What a round is

Six workers and two coordinators, with a failure timeout of 1 s, on a folder (odd seeds) or on SeaweedFS (even
ones). Three clients run four jobs; the fourth reuses the first one's output folder after emptying it. Each job
is first run without faults, and then draws two to five faults, set off by its state or its superstep and undone
0 to 4 s later. One round in five runs larger graphs (up to 2^17 vertices) at full speed; the rest are paced.
What clients send and get back is kept: each `submit`, each changed status, `wait`'s exit code and report, each
changed listing of the output with its files' hashes, and `verify`'s verdict. A program checks that record.

## The promises, and the check of each

The first table is checked for every job, in the campaign and in the fixed tests (`support/promises.rs`).

| Promise | Check on the record |
|---|---|
| A job finishes without an operator, and `wait` rides through | One `wait`, started before the faults, exits 0; its report and the last status say `done` |
| The answer is the reference's | `lockstep verify` passes |
| No message is lost or applied twice | Half of the jobs are `checksum`; sent = received = those of the run without faults |
| `done` only when the output is written | `_SUCCESS` is there when `wait` returns, and the answer is read at that moment |
| No partial output is labelled complete; no sleeper changes it | Every listing holds only parts and an empty `_SUCCESS`; no file changes or goes; none follows `_SUCCESS`, up to when all sleepers have woken and rejoined |
| Replacements one for one keep the bits | With `--min-workers` equal to `--workers`, the files hash as those of the run without faults |
| A job resumes from its last complete checkpoint | The checkpoint never goes back, and no superstep is shown below it |
| Two coordinators never both decide | The attempt never goes back, an ended job never changes state, and the output's checks hold |
| Too few workers do not advance | Never `running` below the minimum; while `paused` for that, the superstep stands still |
| A job says what it waits for | `queued`, `recovering`, `paused` and `failed` have a reason |
| A retried `submit` makes one job | Each is sent twice and gives one id; in the campaign, the cluster lists those jobs and no others |

The others need a fault at one exact place, so each has tests of its own in `crates/lockstep/tests/end_to_end`.

| Promise | Tests |
|---|---|
| A kill in each phase; several at once; during recovery; the whole cluster; old and empty disks | `crashes` |
| A spare takes over, or the part is spread; a pause ends by itself; frequent failures bring checkpoints sooner | `crashes` |
| A loss while loading reads only its share again; one while writing repeats no superstep | `crashes` |
| Partitions that never heal cost one worker and never hang; saturated cores cost none | `partitions` |
| A sleeper wakes after 30 s into its very superstep, after `_SUCCESS`, or into a reused folder | `sleepers` |
| A standby or a restart takes over in any phase; a `submit` that lost its reply makes one job | `coordinator_faults` |
| Outages, damage, full disks, clocks, changed input, admission, `cancel` | `storage`, and see `audit/tests.md` |

Not checked here: the costs in time, which belong to the benchmark; and durability across a loss of power.
The campaign draws no slow worker and sets no tight memory limit. Its PageRank on `power-law` graphs, about one job
in seven, settles within 60 iterations and so would forget an early error; `checksum` and `web` graphs do not.

## Results

| Commit | Command | Jobs | Faulted, folder + S3 | Rolled back | Compared byte for byte | Faults | Violations | Time |
|---|---|---|---|---|---|---|---|---|
| `66daa04` | `campaign 150 1000 12` | 600 | 295 + 300 | 474 | 313 | 1,833 | 0 | 305 s, 12 cores |
| `d02dbba` | `campaign 100 2000 16` | 400 | 198 + 197 | 306 | 194 | 1,145 | 0 | 156 s, 16 cores |
| `852d5e7` | `campaign 100 910000 14` | 400 | 197 + 198 | 323 | 193 | 1,218 | 0 | 167 s, 14 cores |
| `54c375b` | `campaign 100 920000 14` | 396 | 193 + 199 | 311 | 197 | 1,189 | 0 | 193 s, 14 cores |
| `40a49c5` | `campaign 100 920000 16` | 400 | 195 + 199 | 307 | 201 | 1,186 | 0 | 130 s, 16 cores |

The run at `54c375b` failed, since round 920009 never began: the address that the rig chose for a worker was in use.
The rig probed an address by listening on it, and a child that another thread is starting holds such a socket until
its exec. Since `a056306` it probes by connecting; no check, limit or seed changed, and the last run includes that
round. Addresses do not come from the seed, so that run does not prove the cause. A small program does bear it out:
while two threads started children, 133 of 50,000 binds failed right after a listening probe, and none of 50,000
after a connecting one.

A job is faulted if at least one of its own faults struck. The first two runs checked 63,599 statuses and 3,561
listings. By the state last seen, 614 faults struck while loading, 1,434 while running (checkpoints included),
410 while recovering, 518 while writing and 2 while paused. A status can be a few tens of milliseconds old.

| Workers | | Network | | Coordinators and store | |
|---|---|---|---|---|---|
| One killed | 342 | A worker cut off | 159 | The leader killed | 168 |
| Two killed | 175 | Peers, one way | 155 | The leader frozen | 145 |
| An executor killed | 137 | Peers, both ways | 174 | The leader cut off | 172 |
| One frozen | 291 | Peers, for good | 113 | Store down; silent | 94; 81 |
| An executor frozen | 163 | Worker and leader, one way | 150 | Store slow | 88 |
| Every process killed | 139 | Connections closed | 133 | Store loses replies | 99 |

The third and fourth checked 47,777 statuses and 2,759 listings, under these faults:

| Workers | | Network | | Coordinators and store | |
|---|---|---|---|---|---|
| One killed | 231 | A worker cut off | 129 | The leader killed | 116 |
| Two killed | 110 | Peers, one way | 121 | The leader frozen | 117 |
| An executor killed | 119 | Peers, both ways | 167 | The leader cut off | 108 |
| One frozen | 277 | Peers, for good | 94 | Store down; silent | 85; 76 |
| An executor frozen | 103 | Worker and leader, one way | 124 | Store slow | 78 |
| Every process killed | 138 | Connections closed | 117 | Store loses replies | 97 |

### Lesser hubs, mixed ranges and stragglers

The campaign cannot tell whether a job had these, so at `852d5e7` 56 more faulted jobs were run by hand, on four
workers and a folder: PageRank and `checksum` on `power-law --scale 17`, on a graph with a long range of dangling
pages, and on the two kinds joined. Their saved cuts showed 630 or 767 hubs, mixed ranges, or both.

| Fault, with and without a spare | Jobs |
|---|--:|
| A worker killed while loading | 14 |
| A worker killed while iterating | 14 |
| The same, with the saved graph deleted | 14 |
| All workers killed, with the saved graph deleted | 10 |
| A worker slowed until it was evicted | 4 |

All were verified, and all 28 with a spare had the bytes of the run without faults. Eight of the jobs were PageRank
on a graph with closed cycles added, so that it does not settle.

## Can it fail?

A test doctors a real record in 20 ways, at least one for each check, and each is rejected. Four bugs were also
planted together in the engine. All of 12 rounds then failed, with these counts of jobs:

| Planted bug | Check that failed |
|---|---|
| `_SUCCESS` published first | The output only grows (13) |
| The older of two checkpoints restored | Resumes from the last checkpoint (9) |
| One message of each partition dropped in a restore | The answer (11), the bits (8), the message count (2) |
| `--min-workers` ignored | Too few do not advance (6) |

## What was found

- **A worker that hears nobody got a sound one evicted** (found by a fixed test). An executor names only the first
  peer that it misses, and of a link's two ends the named one went. A job on four workers ended on two. Now a
  complaint that no other member bears out counts against the one that made it, and it ends on three.
- **A thread panicked as its executor became a user's binary.** At `85f1bbf`, 5 of the third suite's 40 rounds from seed
  1799095017 failed on a panic in a worker's log: "failed to spawn thread", with `EAGAIN`. It looked like a machine out of
  threads, but about 4,300 of 32,768 were in use, and it was always the thread that asks peers for patience. Linux refuses
  a new thread while another is in `exec`: a small C program that does both got that error in 21 of 200 runs. The `exec`
  went through all the same. Since `058ef42` that thread skips a turn, and the same 40 rounds pass, as do 20 fresh ones.
  The race does not come from the seed, so 8 rounds just before had missed it, and no fixed test aims at it.
- **Not mended:** a fenced worker that writes after its job has ended leaves files in `.<output>.lockstep/` beside
  the output. Nothing publishes them, and nothing deletes them.
- **A limit:** workers that lose the coordinator but not each other compute on until they hear from one. They can
  commit nothing meanwhile.

## How a job is held until its fault lands

A job on a small graph is over in a fraction of a second, and one on a large graph costs too much on two cores.
So links between executors pass a gate that trickles a byte every 150 ms: no link is silent, and the job stands
still at no cost. The test moves it on a round at a time. Writes to a bucket are held by path in a proxy. On a
folder, a limit on file size makes the kernel kill an executor in the middle of a checkpoint or a part.

A wrong guess: the first long campaign (160 rounds, 20 at once on 16 cores) took 477 s and, with the 24 rounds
before it, evicted 776 workers as unreachable, and a round that we read was full of sound ones.
It looked like the engine's fault under load, but came from the test process, whose forks stall its proxies.
Without forks, 40 of the same rounds took 62 s and evicted 40. The 629 faulted jobs of that campaign were right.

A reviewer then timed how long a proxy took to start its threads for a new link, in 50 s of 32 rounds at once at
a load average above 130. With forks, 182 of 730 links waited over 250 ms, and six over 2 s (3.4 s at worst).
Without, none of 1,197 waited over 144 ms. That also fits the one failure of
`a_partial_partition_that_never_heals_costs_one_worker`, in which two new links took over 2 s.
