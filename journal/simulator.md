# The simulator

**Problem.** The failures that could change an answer need several things at once: a write that lands
late, a coordinator that sleeps past its job's end, a folder that is used again. Tests on real processes
reach the combinations that someone thought of.

```sh
cargo test -p lockstep-sim -- --nocapture                  # 10,000 seeds, and how often each path was taken
cargo run --release -p lockstep-sim -- --seeds 1000000     # on all cores
cargo run --release -p lockstep-sim -- --peers             # longer jobs, with faults that aim at copies and moves
cargo run --release -p lockstep-sim -- --hung-write        # or --full-disks: an evicted worker has the only copies
cargo run --release -p lockstep-sim -- --unled             # members compute on after a frozen leader has dropped them
cargo run --release -p lockstep-sim -- --abandonment       # workers return with a checkpoint that the job has given up
cargo run --release -p lockstep-sim -- --old-disks         # everything restarts on disks that are older than the store's checkpoint
cargo run --release -p lockstep-sim -- --fallback          # the newest checkpoint is damaged everywhere
cargo run --release -p lockstep-sim -- --rivals            # paused jobs need each other's workers
cargo run --release -p lockstep-sim -- --runs              # those jobs have workers that serve no other
cargo run --release -p lockstep-sim -- --exodus            # all workers of paused jobs are given notice
cargo run -p lockstep-sim -- --trace 19                    # all that happens in one seed
cargo run --release -p lockstep-sim -- --workers 2000 --seeds 40   # see control-at-scale.md
scripts/planted-bugs
```

## Design

The coordinator, the worker, [the executor's state machine](state-machines.md#the-executors-side), the log, the claim, the commit, `Link`, `Dialler` and `Barrier` are the code that
ships. Time, connections and stores are simulated. The executor's tasks are performed on a toy graph. The client blocks on real I/O, so it
is a model, and **a change to how it talks to `control` needs the same change in that model**.

- **Threads are futures,** polled by one loop in the order of their processes' alarms. The executor's driver
  then reads like the real one, and a fault like its description: strike, sleep, undo. Only this was built.
- **The answer is real.** Each job runs `checksum` on a graph of its own, with a vertex for each partition.
  Every member's state after every superstep, every logged checkpoint and every output is compared with a
  serial run.
- **The checks keep their own account,** from the log's entries as they land and from what clients hear.
- **Faults wait for a moment of the job,** such as a commit or a rollback, and then for a delay drawn on a
  logarithmic scale.
- **The mesh is weaker than the real one.** It goes on reading an old attempt's links, and holds each stale
  frame until the new attempt is in the same round. Otherwise the attempt number on a frame is never needed.

A seed has one of five themes: no faults, so nothing may be redone; up to 12 passing faults, four at a time; a
sleeper that wakes into the next job in its output folder; partitions that never heal; or kills that come
faster than the job's checkpoint interval. Clusters have 1 to 3 coordinators and 1 to 9 workers, and a third
of the jobs exchange by relays.

## Figures

At commit `39ff9df`, **seeds 0 to 999,999 all pass**, in 307 s on 12 threads of a busy machine (3.1 ms of
processor time each). The test's 10,000 take 22 s on two cores. The million had:

| | | | |
|---|--:|---|--:|
| Jobs | 1,868,734 | Rollbacks | 923,064 |
| Workers killed | 1,385,913 | Changes of leader | 610,567 |
| Coordinators killed | 422,641 | Stale frames in their very round | 439,122 |
| Pauses | 395,668 | Sleepers woken into the next job | 200,135 |
| Partitions that heal | 331,365 | Writes that landed after their error | 740,872 |
| Partitions that never heal | 147,250 | Falls back past a damaged checkpoint | 23,094 |

Seeds 7,000,000 to 7,999,999 were first run at `852d5e7`, and one failed: 7481139, below. **With its fix, at
`54c375b`, all of them pass.** They hold 1,869,270 jobs, 922,511 rollbacks and 610,697 changes of leader.

Seeds 61,000,000 to 61,999,999 were first run at `4695950`, and four failed. Two others did at `a22eb56`, after the first
fixes. **At `922d77a` all pass,** with 1,869,852 jobs, 922,905 rollbacks and 606,675 changes of leader.

## Bugs found

The seeds are those of the simulator at the time; any change to the code or the model deals them anew. So
each fix has a test in `crates/control/tests`, except the first, which the simulator checks directly.

| Seed | Bug | Fix |
|--:|---|---|
| 34009 | **A part appeared in a later job's output.** Its first put had failed, and landed after the staging was deleted; a stale copy then published it | Each try has its own name |
| 593 | A worker that reached nobody stayed, while each partner in turn was evicted | Broken links are judged together |
| 5428 | Two paused jobs each kept what the other lacked, for ever | The younger yields its workers |
| 1030 | A job paused for ever if too few workers could hold any partition | It fails |
| 265, 848 | A job failed for memory while the worker that could hold it was restarting or yet to arrive | It waits up to a minute |
| 121703 | One failed read of a claimant's log made a stale claim refuse the next job | The read is retried for 75 s |
| 337, 301476 | An upload that landed just after the end stayed, in the store or in staging | Both are deleted again |
| 5296, 113353 | A paused job's superstep rose, on a late report or under a new leader | It is held, and the pause is logged |
| 7481139 | It also rose when a late report showed that all had finished, while a full store held up the commit | It is held until the commit |
| 61552492, 61637274 | It rose at that commit, and the store then paused the job again for the same reason | It is held until the end |
| 61393662, 61918398 | With that fix alone, it rose under a leader who came after the commit | The held superstep is logged |
| 61146758, 61457488 | **Coordinators took turns for ever, and a queued job never started.** Workers that could send but not hear knocked at every standby, and outnumbered the leader's | A standby counts only those that hear it |
| 351737 | An advancing job showed as paused, by a silent member's old report | That report is ignored |
| 363, 4307 | `queued` or `recovering` without a reason | There is always one |

The first came in 2 seeds of 100,000. Logging every pause was a mistake: a leader cut off from all workers
then ended an attempt that its successor could have carried on. A pause is logged only if a member can hear.

## Checks that were wrong

- *A paused job never advances.* Members that have all lost their leader compute on, by design, and it shows
  when they return (192845). A rise is now allowed only if every member has been out of the leader's reach,
  the pause was shown with no member left, and it is not in the log. And a pause counts as new, with its
  second to settle, after a predecessor who said that it was in doubt, and whose figure was stale (745118).
- *A job fails for memory only if the whole cluster is too small.* No leader can count on a worker that it
  has never seen (2296). With faults, it may now also fail if the log has not counted all workers, or after
  the minute's wait, and then only if the workers that followed the leader when it decided were too small.
- *Permits.* A frozen worker was mistaken for its restarted namesake (11378). Workers now go by incarnation.
- *At most four rollbacks after the last fault.* A garbled frame counted as a fault when it was planned, not
  when it was sent (604450). Each that is sent later now allows one more.

In 23395618, at `0adad02`, a job waits for the store, runs to its end when that is back, and then waits for the output.
Its client is looking for a new leader meanwhile, and heard the same reason before and after, so *a paused job never
advances* failed. The check was left as it is. The simulated errors now name the place that ails, as real ones do.

## Planted bugs

At `39ff9df`, in 10,000 seeds:

| Bug | Seeds that fail | The first, and what it found |
|---|--:|---|
| No attempt check on frames | 829 | 19: a vertex has a wrong value |
| A checkpoint logged a part early | 5,183 | 1: it lacks a partition |
| `_SUCCESS` before the last part | 6,120 | 0: it appears without the whole answer |
| The log is not create-only | 7,605 | 0: an entry is replaced |
| Staging is not deleted | 9,458 | 0: a part is published after its job's end |
| A checkpoint logged before the graph | 6,741 | 2: the graph lacks a partition |
| One checkpoint is kept | 6,149 | 2: a needed file is deleted |
| No hurry after failures | 406 | 11: the job never ends |
| The marker keeps its name over tries | 387 | 61: it is written after its commit |
| A claim ignores its rivals | 36 | 108: two jobs' parts in one folder |
| A new leader forgets permits | 5 | 0: three transfers with two permits |
| A report of an older attempt counts | 4 | 6807: the committed parts are not the answer |

At `852d5e7` all twelve are still caught, the rarest by 4 seeds.

Two were missed at first. Transfers were too short to span a change of leader, so some now take up to 2 s. And
dropping the test for the graph alone changes nothing, since each member saves its graph before any snapshot;
that bug now also holds back the graph's entry.

### One build for all bugs

The script used to build each bug by itself, after 16,000 seeds without any. A build of `control` takes two minutes of a core, and a seed a tenth of a second, so a run took hours of processor time.
Each bug is now a second body of its function, which the environment turns on. Batches of seeds begin small, and only the seed or test that fails is run again without the bug.

The 75 bugs were last tried on a host with a load of about 600, in several parts, on the code of `1d385f28`.

- **`policy-lost-copies-are-not-made-again` was missed.** An upload repairs its own checkpoint, which hid the loss of the other repair. The test now also has an upload that is stuck on an older checkpoint.
- **`event-of-an-older-attempt-counts` passed** 370 plain seeds, about 2,000 of `--peers`, and the recovery crate's tests. It has a new test there.
- `holder-shares-its-owners-machine` passed about 1,900 seeds of `--peers`, and `report-of-an-older-attempt-counts` about 3,000 plain ones. Scripted tests judge them now. The remaining seeds were not run.
- Three bugs of the replay's log passed at least 123 plain seeds each, probably since a second run that differs is rolled back. The recovery crate's tests catch them.
- `--abandonment` no longer catches `abandoned-checkpoint-is-resumed` in its 100 seeds, although plain seed 112 does. That suite may have lost its aim.

## Copies and moves

`--peers` runs one job of 10 to 40 supersteps on 2 to 12 workers, on machines of up to eight. Members report their speeds, so the job takes in joiners and
relieves slow members. In a quarter of the seeds workers only join, get notice and slow down. In the others, faults also wait for a copy, a transfer, a stop or a move.
They kill a worker, a machine, all that hold one partition, or all workers. They damage copies, fill a holder's disk, wake sleepers just as all others die,
or are any of the older faults. The older kinds of seed keep their scenarios, and take copies and drain by moves as the code does.

The toy values depend only on the superstep, so a state from the wrong attempt would give the right answer. Each snapshot and copy therefore carries the
checkpoint that it was really taken at. The checks keep weak references to them, and so know what each machine still holds without looking inside it.

| Checked | When |
|---|---|
| No one worker, and no one of several machines, has all copies of any partition | A member calls a checkpoint complete on the peers |
| All members restore one checkpoint, which is no older than the store's, and which no attempt has abandoned | An attempt resumes |
| It is no older than the last that was complete on the peers, unless every executor that has had some partition of that is dead, damaged or out of reach | The same |
| A notice excuses a worker from that only if its time runs out, it has no leader, its executor fails or it is halted | The same |
| It is the store's, if no executor is left from before | The same |
| No executor has outlived an attempt that went on without its worker | An attempt begins |
| The checkpoints that it names exist, and the one on the peers was complete in its own attempt | A client gets a status |
| All members have stopped at that superstep, and a `--repeatable` job does not move by speed | A move is logged |
| It repeats no superstep, and reads neither the store nor the input, unless a fault has taken something from it | A move's attempt begins |

At `f742d1b`, on a very busy machine, seeds 2,000,000 to 2,029,999 of `--peers` passed. Of the 70,000 ordinary seeds from 2,000,000 one failed, which is the last bug below.
With its fix, and with the changes merged by then, 20,000 ordinary seeds from 2,020,000 and the first 5,000 of `--peers` pass. The 30,000 had:

| | | | |
|---|--:|---|--:|
| Checkpoints complete on the peers | 325,726 | Moves to joiners | 20,307 |
| Rollbacks | 38,693 | Moves from leavers | 11,253 |
| Attempts resumed from the peers | 37,594 | Moves for speed | 3,680 |
| Of those, after the loss of several workers of one machine | 2,360 | Moves that became rollbacks | 125 |
| Attempts resumed from the store with no survivor | 5,371 | Members interrupted in a copy or a transfer | 15,035 |
| Owners killed with their holders | 7,611 | Damaged copies found | 32,975 |
| Workers that returned to a job | 4,101 | Uploads that a later attempt carried on | 215 |

The bugs that were found have the seeds of the simulator at the time:

| Seed | Bug | Fix |
|--:|---|---|
| 310 | **After any move, the job's files stayed in the store for good.** The sweep took the status's attempt, which leaves moves out, for the last that had written | The ledger keeps the last attempt's number |
| 2729 | **A damaged copy failed the job.** A state that was damaged after its adoption was offered again in every transfer | It is dropped like any other copy |
| 150, 209, 4796 | A status named a checkpoint on the peers after its owner and its holder had been evicted, or lost in turn | Only the present attempt's word counts |
| 161, 3701 | A move left out a member that had got notice, or lost its connection, since the order, and so had handed nothing over | The move waits until the order names all that go |
| 176, 554 | A member that was given up early lost its permit while it was still alive, so one transfer too many ran | It keeps it until its attempt is replaced |
| 21, 1000157 | A new leader took a move that had succeeded for a rollback. The audit found this first, and the check was added then | A new leader accepts a completed move |
| 2032774 | One broken link evicted a whole machine, because another of its workers had just been evicted for many. This bug is older than copies | The links of a worker that has gone count as one |

On 400 workers about half of a run's time went to the agreement on where to resume, which built a tree of all items on every member. With one pass over arrays
the run took 18 s instead of 37, on a busy machine.

**Checks that were too strict at first.** Each of these is how the system is meant to work, and is now excused:

- A job with `--checkpoint-every 0` keeps a checkpoint only for the length of a move (28).
- An attempt that resumes from a newer checkpoint gives up the older before the newer has its copies. If a holder then has no room, one loss goes back to the store (1006).
- A paused job lets its leavers go once they have handed on a whole checkpoint, even one that is newer than the last that was complete (510).
- A move whose entry took 25 s to reach the log found that the members had computed on, and let go of what the leavers had handed over (1052).
- A straggler leaves by a rollback if the job has no memory for a snapshot (687), or if links stall until its time to leave is up (1625).

Twenty bugs were planted in the rules for copies, moves and the executor's machine, and each is caught within 2,000 seeds. `scripts/planted-bugs` now
stops at the first batch of seeds in which one fails. One was missed at first: a worker that ignores `member_since` still ends its executor, because it is told that it has no job
before it is taken back. That bug now removes both guards.

**The wide scenario had to change.** Writing no longer waits for the store, so on 2,000 workers the job of 7 supersteps ended about when its first checkpoint was in the store. The losses that wait for
that checkpoint then came too late, and nothing was restored from the store. The job now has 13 supersteps, and a last loss kills an owner with its holder. We did not measure whether that first checkpoint
also comes later than it did. One of 12 seeds on 150 workers (`--workers 150 --from 11 --seeds 1`) now finds a report of 832 bytes, over the bound of 400. That is **open**. The likely cause is that an upload which is
carried on reports a file for each partition.

## What it does not cover

- The real engine, sockets and stores, and how snapshots and copies are encoded; clusters that end with their `run`; uneven partitions.
- Renumbered graphs, spools, and jobs that prepare a graph.
- Inventories are shared among the members once a real round has ended, rather than sent in its frames.
- A copy is taken to read its source and write its target at one moment, and a listing to be of one moment.
- A write that reports success is taken to have no duplicate still on its way, although the bucket client
  repeats a request by itself.
- A leader that reaches only half of the workers keeps the lead, though a standby may reach them all.
