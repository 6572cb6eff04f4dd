# The harnesses that start or model a cluster

## The problem

Twelve pieces of code started or modelled a cluster. Each had its own way to kill a process, to wait for workers and to judge a job,
so a check that one had was missing from the next. A job under faults of storage, for example, was never held to the promises on statuses.

| Before | Now |
|---|---|
| `crates/sim` | **The simulator** |
| The end-to-end tests' `Cluster`, `NetworkRig` and `StorageRig` | **The rig.** `Cluster` owns every process, `RecordedJob` records and judges every job, and `Tap` deals the faults of storage. The other two only wire a `Cluster` and pace its jobs |
| The audit's cluster | **The audit** |
| Two clusters in `tests/operations`, and one in `bench/common.py` | Subclasses of the audit's `Processes` |
| The starters in `bench/losses` and `bench/bad-network` | The audit's `machines.start_cluster` |
| `World` in `crates/control/tests/machines` | Unchanged; see below |
| `bench/machines`, which runs on separate machines | Unchanged. Its emulation already used the audit's network |

## What was not merged, and why

- **One type for both ways of pacing.** The gate needs a relay that ends everybody's TLS and knows the secret. Behind it, the tests of wrong clocks
  and of lost replies would no longer see the real handshake, or the making of the secret. Their timing would change too.
- **`World` into the simulator.** Its tests script each executor's reports by hand, to reach one state of the leader. The simulator's executors
  decide for themselves. A port would rewrite about 11,000 lines of tests, and no tool could show that each still reaches its state.
- **`bench/machines` into the audit.** The audit's cluster starts and signals its own children. These scripts are each started on their own machine, and none starts anything on another.
  They share what they can: `emulate` uses the audit's network, and `audit/check` judges the records of faults. A merge could be checked only by repeating the runs on separate machines.
- **Rust and Python.** The audit is written apart from the engine on purpose, and imports none of its types.

## What the merge added

Jobs under faults of storage are now held to the promises on statuses, and their processes may not panic. Two promises are left out for them:
a checkpoint may give way to an older one, and `--min-workers` is not recorded.

A first try also failed those tests if a process had exited. That was wrong, since one of them sends SIGTERM and never waits for the exit.

## Which harness deals which fault

| Fault | Simulator | Audit |
|---|---|---|
| Machines or a zone are lost with their disks; every process restarts; a disk returns old or empty | `--disks` | `disks`, `zones` |
| A notice is cut short | The default suite | `moves` |
| Scratch is full | The default suite, `--peers`, `--full-disks` | `scratch`, `cramped` |
| Scratch is slow, hung or damaged under a graph on disk | It has no pages. It deals what the leader would see: a slow worker, an unfit one, an executor that ends, and damaged checkpoint files | `scratch`, `paged` |
| An upgrade | `--upgrade`: another build of one protocol, and back | `upgrade`: an earlier release, with the migration killed |

## What the restored and the new checks showed

- A job that is resumed in a copy of the store, while the original publishes, never gave a mixture of parts. But the one that fails removes
  the token that both share. The other then pauses until the token is made again, as its status advises.
- In a rolling upgrade that was taken back, the files on workers of the other build did not count, so a job could start over as soon as one worker
  had its build again. They count now. The suite still lets a job start again, as the manual does.
- A migration puts started jobs back into the queue, which can then exceed `--max-queued-jobs`. Such a job's attempts count from 1 again.
- In round 1799438435 of `phases`, a sound machine's two workers were moved out for a slow link, although all links were capped alike. The cause is not traced.
  The audit gives each worker a link of its own, so it also caps traffic that a real machine would keep inside. The next step is to give a machine one namespace.
- `--silence` failed about one seed in 750, until [its cause](bugs/silent-executor-made-its-machine-a-suspect.md) was fixed.
