# Control as pure state machines

**Problem.** Most control bugs need a process to stop between two particular store operations. Real
processes hit such a point by luck; a simulator can hit every one, but only if it runs the code that ships.

**Choice.** `crates/control` has two machines, the coordinator and the worker. Each is handed events and
a monotonic time, and gives actions. A store access is one operation with an id, answered later.
`crates/node` adds threads and sockets. The alternatives below were weighed, not built.

- *A step recomputes everything.* A leader compares the ledger with the latest reports and works out what
  to log and send. It has no handler for "a worker died during the commit", and none for taking over.
  Decisions made while an append is in flight are thrown away and made again. A step's cost grows with
  the cluster, so events only take note, and a burst of them gets one step.
- *Procedures are `async fn`s without a runtime.* A claim or a commit is a dozen operations with retries.
  As a hand-written enum, each would bury its order of operations, which is its whole proof. The owner
  polls the future in its step, so nothing is hidden from a driver. The price: machines cannot be cloned
  or sent to another thread, so a simulator replays from a seed rather than from a snapshot.
- *Two times.* A gap of over 300 ms between calls counts as 300 ms of *awake* time, by which others are
  judged. Reported seconds, and the age of a leader's knowledge, go by real time.
- *The client is not a machine.* It is a short blocking loop over requests that are safe to repeat. The
  rules that make them safe are in the coordinator.

**Measured** on one shared 32-core machine, with a scripted executor that computes nothing. Other builds
were running (load average 10 to 48), so these are rough.

| | 16 workers (3 runs) | 1,000 workers (3 runs) |
|---|---|---|
| Starting all processes to the last rank's `Begin` | 24 to 28 ms | 0.6 to 0.8 s |
| That `Begin` to `done` at the client, with empty work | 9 to 10 ms | 0.29 to 0.47 s |
| A kill to the next `Begin` | 5 ms (4 workers, 1 run) | 65 to 175 ms |
| The coordinator's resident memory | 7 MiB (4 workers) | 59 to 62 MiB |

**What was wrong at first.**

- Workers passed on all ten reports a second. With 1,000 workers the coordinator used 5.4 s of CPU over
  two jobs lasting 7 s in all. Routine reports are now spaced by the size of the job, which gave 3.9 s. That
  is less gain than hoped, and the rest has not been profiled. Two threads a connection is the first suspect.
- The limit on waiting for arrivals ran from the job's submission. A job that had waited a minute for an
  empty cluster would have started on the first worker to come. It now runs from the wave's first arrival.
- The first 39 tests all passed at once, which proved little. Of twelve bugs then planted by hand they caught
  eight. They missed a report from an old attempt, a directive from an old term, and both rules about a
  process's own pause, since their network had no delay. Tests for those were added, and catch all four.

## The executor's side

**Problem.** The executor's decisions about recovery lay in blocking code on three threads, and the simulator ran a hand-made model of them.
The two had already drifted apart. The model never reported `cannot_save`, retried without jitter, never dropped an upload that the last snapshot had
overtaken, and took a vote in place of exchanging inventories. Copies on peers and moves were about to add far more such decisions.

**Choice.** `crates/recovery` has one machine, `Member`, which depends on `protocol` alone. The executor and the simulator each perform its tasks.
The alternatives were weighed, not built.

- *Tasks and events, not an `async fn` over a trait.* An `async fn` would have kept an attempt as straight-line code, as `control` keeps a commit. But three
  threads share this state, and the executor's tasks block, so its driver would have had to poll a future under a lock. The price of
  tasks is an enum of stages, and a driver that holds the plan and the computation in `Option`s.
- *Each thread asks for its own work.* One queue of actions would have needed a fourth thread to hand them out, and a wake-up in every superstep.
- *The machine keeps the handles.* With ids alone in the machine, each driver would have kept its own maps and its own code to prune them, and that
  code would not have been simulated. The machine is generic over the handles instead. It returns what it lets go of, so that the driver frees it
  outside the lock that reports need.
- *Every call names its attempt.* A thread may still be busy with an attempt that has been replaced. What it brings is ignored, except for partitions and
  files of the graph, which hold in every attempt.

The first version had 955 lines, and the executor lost 217. It changed no behaviour on purpose, and the end-to-end tests and 10,000 seeds passed unchanged.
Checkups and the switch to a user's binary use the machine only for attempts, permits and reports.

**A wrong guess.** The simulator's code was expected to shrink, and stayed the same size. Most of the old model had been a driver all along.
