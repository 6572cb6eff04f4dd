# What the fixes cost

[Each bug's page](bugs/README.md) gives the cost of its own fix. This page has the sum, against `2fdcd74`.

## Time and memory

The main job is 50 iterations of PageRank on 268 million edges, on 16 workers of one thread, with default settings. The two commits took turns on a
machine that ran nothing else, through `bench/main-job --pin`, and every answer was verified. The figures are the medians of three runs, with their ranges.

| | `2fdcd74` | `c1e02c9` |
|---|--:|--:|
| Seconds without losses | 7.25 (7.00–7.38) | 6.64 (6.60–7.07) |
| Seconds with three losses | 9.90 (8.99–10.67) | 8.92 (8.78–9.98) |
| Supersteps redone with three losses | 6 (1–7) | 1 (1–7) |
| Peak memory without losses, MiB | 3,564 (3,553–4,339) | 4,395 (3,589–4,409) |
| Peak memory with three losses, MiB | 3,357 (3,334–3,373) | 3,434 (3,425–3,434) |
| Seconds with three losses, on 800 workers | 38.9 and 41.3 | 42.2 (40.0–42.3) |
| Peak memory of those 800 workers, MiB | 34,252 and 34,310 | 35,856 (35,845–35,897) |

The ranges of the times overlap, so no cost shows there. Without losses, the peak of either commit is near 3,570 MiB in some runs and near 4,400 in others.
With losses it has grown by 2%, and on 800 workers by 2 MiB for each. Those 800 shared the machine's 32 cores (`bench/main-job --workers 800 --faults wide`),
and each job ended on exactly the 797 that were sound. In one run of `2fdcd74` the last kill came too late, so that run is left out.
Shortest paths, buckets and the run at full size have not been timed again.

On 256 workers with a slow store, a late loss of an owner with its holder [redid 154 supersteps](bugs/store-got-the-first-checkpoint.md) (117–208) at `fceaff3`, against 254 (200–260).

On 800 workers of one machine, a freeze and a kill at the same moment, after a kill in loading, cost 20.9 s of recovery (20.0–20.9) at `fceaff3`, against 7.6 s (7.5–7.8).
The job now waits for a silent worker that may hold the only copy of a partition.

## Formats and protocol

- The log's format is now 2. A store of format 1 is refused, and left as it is.
- The format of prepared graphs is now 5, so they must be prepared again.
- The protocol has changed, so users' Rust programs must be built again.
- The names of a job's files in the store end in the job's key. Checkpoints and the saved survey hold a hash of the input.
- `generate` leaves a hidden marker in its folder.
- `_SUCCESS` carries a receipt, as an extended attribute or as an object's metadata.
- Saved files and staged parts are named after the leader that began their attempt, and clients' folders in the store begin with `lockstep-`.

## Availability

- When an owner and its holder both fall silent, a recovery waits for 2 to 12 failure timeouts before it gives their checkpoint up.
- Members that have heard no leader for a failure timeout wait at a barrier.
- A job that cannot run takes up to eight attempts to fail, if only its workers see the cause.
- A slow store may be kept busy with checkpoints nearly all the time, and workers with little memory write more to scratch.
- A job keeps its workers while its output is published, for up to a minute if other jobs wait. In a bucket, publishing reads each part about twice more.
- A leader lists the files of each checkpoint before it logs it, and looks for a hole in the log before each entry that cannot be taken back.
- All of a worker's states are copied over one link, to one holder. A dead link is given up 0.1 s later, and later still on overloaded cores.
- A dead worker whose port gives no answer is given up after 2.85 s instead of 2 s, and after up to 3.85 s among more than 500.
- A worker that may have the only copies is kept for one more attempt before it is evicted, and queued jobs get it later.
- A job that storage refuses on all of its workers waits for as long as it had worked before it fails.
- Input that has two readings [needs an option](../docs/input.md#input-that-needs-an-option), and a store that a stranger could have prepared is refused.
