# What the fixes cost

[Each bug's page](bugs/README.md) gives the cost of its own fix. This page has the sum, against `2fdcd74`.

## Time and memory

The main job is 50 iterations of PageRank on 268 million edges, on 16 workers of one thread, with default settings. The two commits took turns on a
machine that ran nothing else, through `bench/main-job --pin`, and every answer was verified. The figures are the medians of three runs, with their ranges.

| | `2fdcd74` | `0acc113` |
|---|--:|--:|
| Seconds without losses | 7.14 (7.07–7.80) | 7.33 (6.94–7.38) |
| Seconds with three losses | 10.10 (9.78–10.15) | 9.87 (9.71–10.13) |
| Supersteps redone with three losses | 6 (1–7) | 4 (2–4) |
| Peak memory without losses, MiB | 3,556 (3,528–3,558) | 3,565 (3,563–3,591) |

The ranges of the times overlap, so no cost shows here. Shortest paths, buckets and the run at full size have not been timed again.

On 256 workers with a slow store, a late loss of an owner with its holder [redid 154 supersteps](bugs/store-got-the-first-checkpoint.md) (117–208) at `fceaff3`, against 254 (200–260).

On 800 workers of one machine, a freeze and a kill at the same moment, after a kill in loading, cost 20.9 s of recovery (20.0–20.9) at `fceaff3`, against 7.6 s (7.5–7.8).
The job now waits for a silent worker that may hold the only copy of a partition.

## Formats and protocol

- The log's format is now 2. A store of format 1 is refused, and left as it is.
- The format of prepared graphs is now 5, so they must be prepared again.
- The protocol has changed, so users' Rust programs must be built again.
- The names of a job's files in the store end in the job's key. Checkpoints and the saved survey hold a hash of the input.
- `generate` leaves a hidden marker in its folder.

## Availability

- When an owner and its holder both fall silent, a recovery waits for 2 to 12 failure timeouts before it gives their checkpoint up.
- Members that have heard no leader for a failure timeout wait at a barrier.
- A job that cannot run takes up to eight attempts to fail, if only its workers see the cause.
- A slow store may be kept busy with checkpoints nearly all the time, and workers with little memory write more to scratch.
- Input that has two readings [needs an option](../docs/input.md#input-that-needs-an-option), and a store that a stranger could have prepared is refused.
