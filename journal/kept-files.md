# The files that a worker keeps

**Question.** [Checkpoints outlive processes](checkpoints-outlive-processes.md) as files on the workers' disks. How are those written, spread and read back, so that a damaged, stale or
foreign file is never used, a bad disk costs only time, and no buffer grows with a segment?

The code is in `crates/checkpoint`, and the messages are in `crates/protocol/src/kept.rs`.

## Choices

| Subject | Choice | Why |
|---|---|---|
| The way to the disk | An executor puts and gets its segments through its worker's port, like any peer. | One process owns the directory, its lock and its quota, and an executor that is killed leaves nothing half done. |
| Checks | A file is pages of 32 KiB, each with a checksum, and a trailer that names it. The content is a bundle whose label is the segment's name. | A range can be verified alone, and a file under the wrong name is refused. |
| Stripes | Data fragments interleave the segment's pages. | A range of a lost segment needs only the same range of the fragments, so a survivor fetches just its new partitions. |
| Parity | It is written to temporary files before it is sent. | Each target is served at its own speed, and a slow one holds up no other. |
| Deletion | An order names what to release. | A name has the job's key, so no order of another store or of a deposed leader can match by silence. |
| Directories | They are keyed by the store's URL and the worker's name, and a worker adopts one that nobody has locked. | Launchers restart workers under new names. |
| Reports | A file is synced before it is reported. | What the leader counts on survives a loss of power. |
| A failed disk | The file stays in memory, within half of what the executors leave, and at least 1 MiB. | A full disk should not cost a small job its checkpoints. |
| Placement | One fragment goes to each machine of a group of up to 128, and none to the writer's. On one machine, workers count as machines, in groups of 16. | Only wide codes survive a wave of reclaimed machines cheaply. |
| `--ephemeral` | A local cluster with a temporary store keeps no directory beyond its life. | Nobody could resume from it. |

## What is known of the cost

These are counts from the placement's tests, not times.

| Cluster | Bytes sent for each byte of state | Survives |
|---|--:|---|
| 4 machines | At most 2 | Any two |
| 100 machines | 1.30 to 1.34 | Any quarter |

Plain copies would send 2 bytes to survive any two machines, and 25 to survive any quarter of 100.

## What failed

- The fast engine of `reed-solomon-simd` builds 8 MiB of tables, which took a worker at a tight `--memory` over its limit. Segments under 1 MiB use its plain engine.
- A write to a hung mount held its upload for good. Writes now run on a thread of their own, and the upload fails after 15 s and 1 s for each MB.
- A store that fails the first write of each path never got a checkpoint, since the leader drops one whose uploads have all failed. An upload that fails quickly is now repeated at once.
- Checkpoints that hold many messages filled a tight disk, and failed a job that fitted without them. When a spill finds no room, the executor now has its worker give up the job's idle files.
  At first the worker did that by itself. It now asks the leader, which names one checkpoint at a time, and the spill waits meanwhile.

## What is left

[Protection that costs little](cheap-protection.md) has the measurements, and further steps.

1. **Charge the fallback.** This [has been done](bugs/files-in-memory-pass-the-memory-limit.md).
2. **Test a hung state directory** with real processes. Only missing and full ones are tested so.
3. **Keep partitions as files too.** Copies of the graph are still held by executors, in `executor/src/replicas`.
4. **Shrink the worker.** A development build grows from 19 MiB to 35-39 MiB once it has repaired a segment (35-46 MiB before its allocator freed eagerly). `CODING_BYTES` sets that aside.
5. The Slurm launcher passes no `--scratch` or `--zone`, and the Kubernetes volume has not been tried on a cluster.
