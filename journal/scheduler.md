# One scheduler, with priorities and backfill

**Problem.** Jobs were stepped oldest first, and each left flags for the next: `ahead`, `older_needs_workers`, `several_wait`, `has_queue`, `stranded`, `lendable` and `lent`. There was no
priority, and a job of 64 vertices waited for as long as a large one ran, beside idle workers.

**Design.** `control/src/scheduler.rs` is a pure function from the jobs' demands and the workers to a grant for each job: the workers on offer, the job that it waits behind, and whether
to release its own. Whether some workers would do for a job depends on its memory and its exclusions, so each job supplies that as a predicate. Who has passed whom follows from positions
in the log, so a new leader decides alike, and nothing new is stored but the priority.

| Backfill | Outcome |
|---|---|
| By reservations, as in Slurm | Not built. It needs each job's length, which `sssp` and `wcc` do not know |
| A bounded number of jobs may pass | Not built. One long job that passes still delays the large one without bound |
| **By preemption** | Chosen. It is the rule for priorities too, and the large job waits only for a barrier and a checkpoint |

A preempted job stops as for a move, and then pauses and yields, which the log could already say. An older job that loses a worker does not preempt an equal that was running before, since that would
turn one recovery into two.

**What failed.** A demand is from the job's last step, so the first worker to return went to the queue before the paused job had seen it. Arrivals are now looked at as the scheduler is called.

## A machine is lost in one attempt

After a loss of power, each connection is reset only when the leader next writes to it, so eight workers are found lost over a heartbeat. A frozen machine's spares looked sound for
2.5 s, and were the first choice to replace its members. Now the first loss makes the machine a suspect (`membership/machines.rs`), until one of its workers reports 100 ms after it could have failed.
Its workers are not offered meanwhile, and the verdict waits for them. A single worker's loss then costs 0.1 s and a gap between reports more, or up to 0.7 s if only spares are left there.

One of four named machines of eight workers was lost from a job of 24 workers, as processes on one busy host. The builds took turns.

| Loss | Rollbacks at `049af6e5` | Seconds until it computes | Rollbacks now | Seconds |
|---|--:|--:|--:|--:|
| Killed 60 ms apart | 2, 2, 2 | 0.75, 0.75, 0.73 | 1, 1, 1 | 0.74, 0.73, 0.65 |
| Frozen | 2, 2, 2 | 5.14, 5.15, 5.17 | 1, 1, 1 | 1.31, 1.24, 1.33 |

Jobs are spread over machines. Sorting by exact memory would have packed them still, since machines of one type differ by a few pages, so sizes within 5% are one class. The cost is
that a small job now uses the network.

## Two known issues that had no test

- A refusal for memory raised the job's footprint for good, although its figures have a margin of a quarter. It now counts only until the job has got past that superstep.
- A job could show as running without some of its workers if its step did not look at the members, as while a cancellation waited for the log. Every step now does.
  The one sighting, just after a takeover, was not reproduced.

## What is left

- A preempted job gives up all of its workers, even if the urgent one needs few, and then resumes on the rest. A move would keep its graph in memory.
- An urgent job is refused like any other when the queue is full.
- `control` and `recovery` were to shrink below 22,165 lines, and have 23,280 at `6a117006`. The work of this page and of [blame](blame.md) added about 620.
  A later aim of 22,924 was missed too: they have 23,163 at `2131f496`, after about 400 lines that were dead or written twice had gone.
  A second reading found only about 60 more, which left about 23,400. `placement` and `moves/balance` share one loop over a heap, and a common function would be as long as the two copies.
  The aim needs behaviour to go. The candidates are lending a paused job's workers to a checkup, keeping executors after the commit, and the copies of the graph. The first two date from when
  checkpoints lived in executors, and now only save a load.
- No files of `control` import each other any more, but *seat*, *patience*, *post*, *stranded* and *historian* have yet to get the field's words.
