# What the fixes cost

[Each bug's page](bugs/README.md) gives the cost of its own fix. This page has the sum, against `2fdcd74`.

## Time and memory

The main job is 50 iterations of PageRank on 268 million edges, on 16 workers of one thread, with default settings. The two commits took turns on a
machine that ran nothing else, through `bench/main-job --pin`, and every answer was verified. The figures are the medians of three runs, with their ranges.

| | `2fdcd74` | `0cdc09d` |
|---|--:|--:|
| Seconds without losses | 6.70 (6.45–7.21) | 6.37 (6.14–6.69) |
| Seconds with three losses | 9.38 (8.83–9.53) | 9.03 (8.80–9.58) |
| Supersteps redone with three losses | 2 (1–6) | 2 (1–8) |
| Peak memory without losses, MiB | 3,564 (3,555–3,566) | 3,606 (3,578–3,615) |
| Peak memory with three losses, MiB | 3,366 (3,348–3,387) | 3,374 (3,367–3,381) |

The ranges of the times overlap, so no cost shows there. The peak of memory has grown by about 1% at most.

On 800 workers with three losses, `c1e02c9` took 42.2 s (40.0–42.3) against 38.9 and 41.3, and 2 MiB more for each worker.
Those 800 shared the machine's 32 cores (`bench/main-job --workers 800 --faults wide`),
and each job ended on exactly the 797 that were sound. In one run of `2fdcd74` the last kill came too late, so that run is left out.
Shortest paths, buckets and the run at full size have not been timed again.

On 256 workers with a slow store, a late loss of an owner with its holder [redid 154 supersteps](bugs/store-got-the-first-checkpoint.md) (117–208) at `fceaff3`, against 254 (200–260).

On 800 workers of one machine, a freeze and a kill at the same moment, after a kill in loading, cost 20.9 s of recovery (20.0–20.9) at `fceaff3`, against 7.6 s (7.5–7.8).
The job now waits for a silent worker that may hold the only copy of a partition.

## Formats and protocol

- The log's format is now 2. A store of format 1 is refused, and left as it is.
- A job's start names its protocol, so earlier releases refuse a store once this one has started a job in it.
- The format of prepared graphs is now 5, so they must be prepared again.
- The protocol has changed, so users' Rust programs must be built again.
- The names of a job's files in the store end in the job's key. Checkpoints and the saved survey hold a hash of the input.
- A commit records where each part came from, and the store has two copies of a job's list of input files.
- The log names a folder above a job's output, the mounts under its input and the cluster's size, so an older release refuses the log from the first new job on.
- A copy of each commit is staged before it is logged, which takes one more write.
- Parquet output with long text has up to four times as many row groups.
- `generate` leaves a hidden marker in its folder.
- `_SUCCESS` carries a receipt, as an extended attribute or as an object's metadata. It vouches for the content of the parts, and has a hash of the input, which the log records for a job that is done by its receipt.
- Saved files and staged parts are named after the leader that began their attempt, and clients' folders in the store begin with `lockstep-`.

## Availability

- When an owner and its holder both fall silent, a recovery waits for 2 to 12 failure timeouts before it gives their checkpoint up.
- After a change of leader, a job's failure waits for up to 15 minutes if its output's storage is down or unmounted.
- Members that have heard no leader for a failure timeout wait at a barrier.
- A job that cannot run takes up to eight attempts to fail, if only its workers see the cause.
- A slow store may be kept busy with checkpoints nearly all the time, and workers with little memory write more to scratch.
- A job keeps its workers while its output is published, for up to a minute if other jobs wait. In a bucket, publishing reads each part about twice more.
- A leader lists the files of each checkpoint before it logs it, and looks for a hole in the log before each entry that cannot be taken back.
- All of a worker's states are copied over one link, to one holder. A dead link is given up 0.1 s later, and later still on overloaded cores.
- A dead worker whose port gives no answer is given up after 2.85 s instead of 2 s, and after up to 3.85 s among more than 500.
- A worker that is left out and may have the only copies first [hands them on](bugs/worker-stuck-in-a-write-takes-the-only-copies.md), in an attempt of its own. Queued jobs get it later.
- A worker with notice leaves when its job computes again, rather than when its move is logged. If the job pauses, it leaves once that is logged and it has
  [handed on](bugs/a-halt-sends-a-needed-leaver-away.md) what it alone has. Without a leader it leaves up to 2 s later than it did, or as much later as a standby needs.
- A paused job that alone has a checkpoint to lose keeps its workers from an older one for 24 failure timeouts more.
- A crash that points at the hardware is tried on one or two other machines before it fails a user's program.
- A job whose staging is lost fails, and removes nothing, if its published parts have been touched too.
- A job that storage refuses on all of its workers waits for as long as it had worked before it fails.
- A lasting store or an output under a line of `/etc/fstab` that is not mounted waits for that mount, and `run` refuses such an output.
- A job that has started waits for up to 15 minutes for a missing mount under its input. To find those mounts, a listing follows each link: a run over 40,000 links took 8.7 s against 4.8, in one pair of runs on a busy machine.
- A job waits for a bucket that is over its quota, instead of failing.
- A `run` with `--store` and `--job-id` leaves its job open after SIGTERM, with its claim on the output.
- The workers of a `run` with `--store` serve no other job, even while they are idle.
- A job that is left open across a change of protocol holds up all new jobs in its store, until it is finished or cancelled.
- A client asks each leader one more question, to learn whether it is reading a copy of the store.
- A paused job keeps the reserves that it needs, and a spare that has taken over the states of a worker with notice. Queued jobs wait for those.
- Spools leave up to 1 GiB of their disk free, and renumbering and the sort of string ids leave a margin of memory. A job that fitted only just in those steps is now refused.
- Joined Parquet files, unfinished copies and downloads, and lists of checksums in a folder are refused.
- Input that has two readings [needs an option](../crates/formats/README.md#input-that-needs-an-option), and a store that a stranger could have prepared is refused.
- A job that is left open across a change of protocol keeps new jobs out until it is finished or cancelled, and the workers of a `run` serve no other job.
- A job that pauses for long, or is about to evict the holders of its checkpoint, first saves that checkpoint. Its last leavers may stay for their whole notice, and `doctor` waits meanwhile.
- If a member is lost after writing its part and the others write for long, all parts are written again in a new attempt.
- A worker's word that a checkpoint is corrupt, or that the input has changed, waits for the leader's own look: for up to 60 s and 30 s.
- A job waits for a disk that `/etc/fstab` lists within its input, and for one above it that the machine has had.
- An executor near its limit of memory stops keeping freed pages, which costs more page faults.
- A database's cursor whose names are not known needs `columns=`, and one that gives no edges is refused.

## The fixes after `eff07101`

The job is PageRank on 16 workers with 2 threads each, on `generate web --scale 24`, which has 268 million edges. The two commits took turns on 32 cores of AMD EPYC
that ran nothing else. The figures are the medians of the reports of three runs, with their ranges. The cluster's workers were named as eight machines, and one was killed with its disks at superstep 80.

| Seconds | `eff07101` | `4d57de67` |
|---|--:|--:|
| `run`, 50 updates | 3.30 (3.25–3.35) | 3.41 (3.29–3.69) |
| The same with `--checkpoint-every 2` | 4.87 (4.70–4.94) | 5.04 (4.87–5.53) |
| A cluster, 200 updates | 11.26 (10.87–11.58) | 11.46 (11.11–11.83) |
| The same with a machine lost | 11.71 and 12.54 | 12.11 and 12.54 |
| Supersteps redone after that loss | 2 and 4 | 13 and 6 |

Every answer of the first three rows was verified. The benchmark's own time limit ended each series during or just after the last job, so that has only two runs, and neither was verified.
The medians are 2 to 3% higher, and all ranges overlap. That includes checkpoints that are [always encrypted](bugs/checkpoints-within-a-machine-are-clear.md), the reading back of parts, hashes of the input, and checks for overflow in the crates that decide.
None of those was timed by itself.

The last fixes were timed in the same way, with 100 updates on that cluster and the machine killed at superstep 50. These are all three runs of each commit, in seconds, and every answer was verified.

| | `eff07101` | `6722671a` |
|---|--:|--:|
| No fault | 6.86, 6.41, 6.52 | 6.38, 6.48, 6.38 |
| A machine lost | 7.47, 7.49, 7.21 | 7.28, 7.21, 7.30 |
| Supersteps redone after that loss | 3, 8, 4 | 4, 2, 3 |

The ranges overlap, so these runs show no cost.

The supersteps that a loss costs depend on where it falls between two checkpoints, so two runs say little. The distance from the current superstep to the protected one was therefore sampled through whole jobs:
200 updates on `generated:web?scale=22` and eight machines, four times for each commit, side by side on a busy machine. Its mean was 8.2 to 9.3 supersteps at `eff07101`, and 7.1 to 8.5 at `a23bfc9c`. The greatest was 22 and 20.
Both took a checkpoint about every 16 supersteps, and protected it within two. So protection lags no more than it did.

The log has format 4. It only adds variants and fields with defaults to format 3, which coordinators therefore read as it is. A migration would have given every open job a new key and
removed its claim, which is where most bugs of `store migrate` lie. The price is that no logged type may be renamed or removed.
