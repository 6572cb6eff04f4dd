# Shared memory within a machine

**Problem.** A worker sends five times as many bytes to its siblings as to other machines, all uncompressed and over loopback. The kernel's copies and calls were a fifth of a late superstep.

**Choice.** A sender copies each frame of slots into [an arena](../crates/net/src/shared_memory.rs) that the receiver maps, and sends a ticket of eight bytes over the link.
The receiver folds the frame where it lies. Order, barriers, heartbeats and blame stay with the link, and nobody waits for a block, so a dead or frozen sibling needs no new rule.

## Options

Only the last was built.

- **A ring buffer as the link's connection** would serve all frames, but keeps both copies, and needs its own wake-ups and its own way to notice a death.
- **Relays that fold their siblings' bins** would save the first fold too, but every relay would then wait on every sibling's waves.
- **One arena for all of a sender's peers** would end up mapped whole by each of them, and so count eight times in the resident memory.
- **An arena for each pair, filled at the first gap,** touches only as many pages as are in use at once.

The receiver opens the arena through `/proc`, and checks its random name first. Workers in separate containers cannot, and keep using their link.

## What it gains

Seconds of computing on a quiet machine with 16 one-thread workers, as the median and range of three alternating runs. Sinks are lumped in both columns.

| | Links | Shared memory | Peak MiB of a worker |
|---|--:|--:|--:|
| `web24`, 20 iterations | 1.45 (1.35-1.47) | 1.23 (1.11-1.62) | 202, 212 |
| `kron24`, 20 iterations | 2.19 (1.98-2.21) | 1.79 (1.64-1.95) | 219, 223 |
| `web26`, 50 iterations, 4 machine names | 14.6 (14.3-16.9) | 13.7 (13.4-15.2) | 779, 829 |

The peak rises because a shared page counts at both ends. Arenas come out of the memory that a plan leaves over, so a worker that is short of memory has none. [For a time, large jobs had none either.](bugs/large-jobs-share-no-memory.md)

## Both targets for one machine are missed

These are seconds of computing for 20 iterations with checkpoints, on 16 workers and 16 cores of a quiet machine. Each is the median and range of six alternating runs, or three for the yardstick.

| | Yardstick | `8565f6d` | With lumping and shared memory | Over the yardstick, before and after | Target |
|---|--:|--:|--:|--:|--:|
| `web24` | 1.99 (1.92-2.16) | 1.53 (1.23-1.70) | 1.19 (0.98-1.31) | 0.77, 0.60 | 0.45 |
| `kron24` | 3.70 (3.66-4.11) | 1.83 (1.51-2.14) | 1.66 (1.28-1.81) | 0.49, 0.45 | 0.35 |

The targets were set on a machine where `8565f6d` had 0.59 and 0.42. On `web24` the per-vertex loop now has 15% of a long job's samples, long rows 10%, folding what arrives 7% and copies 6%.
On `kron24` long rows have 14%. The next steps are:

1. Total a stripe's slots in the arena itself, which would save both copies in user space.
2. Make outlets 4 bytes, and combine the lumped message while its partition is still in cache. By a rough count a superstep is bound by memory traffic.
3. Number the hubs by degree, and code their messages, for `kron24`.

A build of the coder for AVX-512, and packing two numbers at a time, gained less than the noise of a busy machine and were not kept.
