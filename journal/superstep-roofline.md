# What bounds the main job without faults

**Problem.** At `880f9b78` every target for speed was missed, and [sinks](sinks.md) and [shared memory](shared-memory.md) seemed to have gained nothing on one machine.

## One machine

**The earlier gains were real.** The ratios of 0.59 and 0.42 for `8565f6d` were of another machine. On the one that measured 0.60 and 0.45 for the new code, `8565f6d` had 0.77 and 0.49.
The yardstick alone takes from 3.0 to 4.1 s on `kron24`, depending on the host.

These are milliseconds of one worker's superstep at `880f9b78`, scaled from samples on a quiet EPYC with 512 KiB of second-level cache a core. The last column has 67 million edges a worker, under 8 machine names.

| | `web24` | `kron24` | 16 copies of `web22` |
|---|--:|--:|--:|
| The edge loop | 12 | 23 | 48 |
| Folding rows into mirrors | 6 | 10 | 32 |
| The per-vertex loop | 7 | 5 | 27 |
| Folding what arrives | 4 | 3 | 25 |
| Copies | 4 | 4 | 20 |
| Compression | | | 51 |
| The whole superstep, with the wait for the slowest worker | 45 | 59 | 410, with checkpoints |

The edge loop is not the gap: whole supersteps already take what the design's tuned loop does, which is 46 and 57 ms. By a rough count a superstep of `web24` moves 165 MB a worker, which
is 20 ms at the 8 GB/s that a core gets. The mean worker is idle or sending for a fifth to a third of the time, and one or two checkpoints add 0.1 to 0.3 s to a job of 20 iterations.

| Change | Its own gain |
|---|---|
| Totals are copied once, into shared memory (`0f4c3b5f`) | Lost in the noise on `web24` |
| Hubs' messages travel in batches, and are compressed between machines (`71df649f`) | A third of their bytes on one machine |
| Fewer instructions in the per-vertex loop, and indices loaded eight at a time (`471e1ad6`) | 13 to 21% of that loop's samples, and up to 14% of the folds', in one process on a busy machine |
| A checkpoint's values are checked and coded with vector instructions (`4d542e9c`) | 8.6 to 6.6 ms for a million vertices |
| Bins have huge pages (`3c415239`) | `kron24` without checkpoints: 1.48, 1.35 and 1.41 s became 1.27, 1.23 and 1.26. None on `web24` |

The first four, with [the new coder](teleport.md), took 12 iterations on 16 copies of `web22` under four machine names from 6.2 and 4.0 s to 4.4 and 3.5.

### The result

These are three alternating rounds on the quiet machine, whose host withheld time in the first two. Every answer was verified, and the worst rank was off by 1e-10. The later commit has other work in it too.

| Seconds | `880f9b78` | `2f9f0277` | MB between machines |
|---|--:|--:|--:|
| Computing 20 iterations, `web24` | 1.36, 1.21, 1.07 | 1.09, 1.07, 0.81 | |
| The same, `kron24` | 2.07, 1.77, 1.25 | 1.54, 1.71, 1.34 | |
| Computing 50 under four machine names, `cnr83` | 2.85, 3.56, 2.90 | 3.12, 3.32, 3.01 | 297 to 233 |
| The same, `web24` with hashed ids | 7.61, 6.47, 5.37 | 6.13, 5.75, 5.81 | 2,449 to 1,655 |
| The same, `kron24` | 5.00, 4.95, 4.83 | 3.13, 4.07, 4.54 | 1,768 to 400 |
| The whole job of `bench/machines/emulate` | 18.1, 18.7, 17.9 | 15.8, 15.0, 15.2 | 2,452 to 1,666 |
| The same without checkpoints | 16.8, 16.9, 16.1 | 13.6, 14.3, 13.9 | |

Over the yardstick's time, `web24` took 0.50, 0.44 and 0.44, against a target of 0.45. **`kron24` misses its 0.35,** with 0.43, 0.38 and 0.42. Protection cost 1.16, 1.05 and 1.10, against 1.10.
**The median of `cnr83` rose by 8%,** which is within the earlier range. Its links cost nothing here, and it took one checkpoint more in two rounds.

### What gained nothing

Each was a switch in a throwaway build, and took turns with the default two or three times on the quiet machine.

- Huge pages for the whole heap, or for the senders' messages too, did no better than for the bins alone.
- Pinning each worker to a core, stripes of half the size, and a threshold for hubs of 96 or 800 edges were within the noise. Waves of 400,000 rows were slower.
- Running the transfers of checkpoints as batch or idle threads may gain a tenth on `web24`, and none on `kron24`. Idle threads could leave a busy worker unprotected.
- On limited links, folding batches as they arrive and a small first wave changed the supersteps by under 0.1 s of 6.6.
- A tail without branches for long rows, and four partial aggregates, each added as many instructions as they saved in waiting. These two were sampled in one process only.

### A second look at `kron24`

These are samples of 20 iterations on a busy machine, in which all workers together computed for about 11.8 s of processor time. The edge loop had 31% of them, folding rows 15%, the per-vertex loop 10% and folding what arrives 5%.

- **Counting hubs** took 0.19 to 0.23 s in three runs, and now takes none that shows (`d850f32b`). Each member searched the hubs' ids for every partition's batch, and each shard counted the hubs that had sent.
- **Clearing the bins' huge pages** took a tenth, all in superstep 0. That is far slower than memory is, so the host probably had to supply those pages first. They are kept, since they gained on the quiet machine.
- **The tables of the erasure code** take 12 ms and 8 MiB a worker, once.
- **Storing a span's bounds only when they change,** with a prefetch, took the router's `find_spans` from 1.50, 1.63 and 1.76 s to 1.39, 1.27 and 1.50. That is under 1% of the load, and the branch
  would often be mispredicted where a partition has few edges waiting. It was not kept.

## Sixteen machines

This is from the logs of [the runs at `4ba5448c`](sixteen-machines.md). Nothing below has run there since.

| Phase | Seconds | Bound |
|---|--:|---|
| Reading | 22.4 | The store delivered 2.3 GB/s until 97% was read, so its limit is 19.3 s |
| Shuffling | 2.3 | The first worker of every machine was done in 0.7 s. Emulating 128 small workers did not reproduce the rest |
| Building and planning | 9.4 | The processor |
| Supersteps | 58.7 | 0.3 s each, plus their bytes at 215 MB/s. The slowest worker computed for 0.6 s, and the mean one for 0.3 |
| Staging | 3.6 | The store, which writes 1.2 GiB/s |
| Publishing | 2.7 | A dozen requests for each part, all through the store's one index. An emulated store took 0.4 s for 16 workers and 1.3 for 128 |

So bytes came first. With the predictor and the teleport term, those 145 GB should be about 83, and the later half of the supersteps bound by the slowest processor. These were not built:

- **Handing splits from slow readers to quick ones** could gain 3 s at most, and a split of a sorted input would then have to be shuffled.
- **Building while reading** could gain 3 to 5 s, but needs the ranges before the sample is complete. [Another page](loading-pipeline.md) says why positions in files will not do.
- **Staging beside the last checkpoint** could gain 0.7 s in the emulation. [It was tried](cheap-protection.md#what-failed), and a loss as writing begins then cost 23 s.
- **Fewer requests in publishing.** Each guards against a fault of the store or a zombie.

## Whether anything grows with the square of the workers

These jobs had 2 million edges a worker, eight workers to a machine name, 12 iterations and two checkpoints. All answers were verified.

| | 40 workers | 80 | 160 |
|---|--:|--:|--:|
| Arenas that an executor maps | 14 | 14 | 14 |
| Its open files | 20 | 26 | 36 |
| Peak MiB of a worker | 93 | 102 | 108 |
| Kilobytes of checkpoints on a worker | 2,720 | 2,667 | 2,649 |
| Files of checkpoints on a worker | 11 | 21 | 41 |
| Seconds of planning, with sinks, on 32 busy cores | 0.30 | 0.41 | 0.78 |

**Fragments do:** a checkpoint has one for each pair of a worker and a machine, or 79,000 on 100 machines, each with its own connection, file and sync. A worker would have sent its 99 two at a time, and now sends eight (`fdf75a67`).
That gain is unmeasured, so look at `final_checkpoint` in the first run of 800 workers. One file for all the fragments that a worker receives would be the next step.
