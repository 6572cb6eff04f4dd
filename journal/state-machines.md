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
