# What later work cost the main job

**Problem.** Settling, programs in Python, TLS, history and HTTP all came after the figures of `0304670`. Had they slowed PageRank?

**No, unless links are encrypted.** Fifty iterations on 16 cores of an EPYC, six runs of each in three alternating rounds, in seconds.
These runs were timed and not verified. The machine has no counters of instructions, so the profiles are of samples.

| | `0304670` | `614f7b2` |
|---|--:|--:|
| `web24` | 6.86 (5.37–7.20) | 6.76 (5.79–7.03) |
| `kron24` | 8.40 (7.55–8.74) | 8.39 (8.10–8.87) |

- **Memory only seemed to grow,** by 11 MiB a worker. An executor with a tiny graph had 15.5 MiB of file pages against 7.9, and 0.6 MiB more of its own.
  The binary is larger, and a sum of peaks counts its shared pages once for each worker.
- **TLS** added 11% to the samples on `web24`, and 14% on `kron24`. AES-GCM was half of that, and `memmove` about a fifth. On a Xeon
  [copies had cost more than the cipher](authentication.md), and I expected the same here. Nothing was changed.

## Kept

Three changes together (`aafba99`, `68d5d2a`, `c3c7e65`), in seven alternating runs. Each has its own phase.

| Change | Phase | Before | After |
|---|---|--:|--:|
| Number and group sources by runs, not edge by edge | Build, `web24` | 0.83 (0.76–0.93) | 0.71 (0.62–0.80) |
| | Build, `kron24`, which has no runs | 0.95 (0.83–1.03) | 0.93 (0.81–1.13) |
| The fine sample takes no vertices | Survey, `kron24` | 0.26 (0.25–0.32) | 0.18 (0.14–0.18) |
| `run` removes its store on all cores | Start and exit, `web24` | 0.27 (0.27–0.40) | 0.24 (0.18–0.25) |
| | Start and exit, `kron24` | 0.33 (0.28–0.41) | 0.24 (0.23–0.29) |

## What is left

One run of `web24` at `85f1bbf`, without faults, which took 9.0 s under `perf record` on a busy machine:

| | Share of the samples |
|---|--:|
| Short rows | 34% |
| Long rows | 13% |
| Folding what arrives | 10% |
| Copying and zeroing, the kernel's copies included | 8% |
| Calling the program | 7% |
| Numbering ids | 6% |
| Laying out blocks, and parsing | 3% each |

[What was tried on the rows](edge-layout.md) was not tried again.

## A second profile, after propagation blocking

This was `c319ccf`, with 16 workers of one thread on a crowded EPYC. In the supersteps of `web24` no function had more than 13% of the samples,
and the kernel had 18%. Loading had more to give. Looking up hubs and numbering ids spent most of their time on single loads from tables of
about 3 MB, which do not fit a core's cache. Those loops, the router's writes and the builder's counting sorts now
[prefetch](../crates/graph/src/prefetch.rs) for later items (`a73b230`). The ranks of `web24`, scrambled `web24` and `kron24` have the same bytes as before.

| Seconds of loading: the median and range of alternating runs | Runs | Before | After |
|---|--:|--:|--:|
| `kron24` | 3 | 3.09 (3.05–3.31) | 2.67 (2.58–2.69) |
| `kron24`, on one worker of 16 threads | 3 | 3.62 (3.49–3.77) | 3.48 (3.38–3.53) |
| `web24` with its rows shuffled | 5 | 2.16 (2.04–2.21) | 1.99 (1.94–2.08) |
| Scrambled `web24` | 3 | 2.67 (2.64–2.82) | 2.52 (2.42–2.54) |
| `web24` | 3 | 1.35 (1.32–1.36) | 1.34 (1.24–1.36) |
| `cnr83` | 8 | 1.36 (1.33–1.42) | 1.39 (1.33–1.53) |

That gives back about what [sorting by source](unordered-input.md) had cost on loopback, so the router still has one coding for all links.
The numbering prefetches only where ids are dense enough for a plain bitmap. At full size the far targets are too sparse for that, and the gain there is not measured.

**The supersteps are no faster.** These three trials are in `9f367c1`, and each figure is a median for 20 iterations.

| Trial | Measured | Before | After | Verdict |
|---|---|--:|--:|---|
| Prefetch the vertices that a sparse parcel is folded into | Processor seconds of that fold, `kron24` | 0.93 | 1.15 | It is slower. |
| A short way for a hub's first message in `FromHubs::replace` | Processor seconds of that function, `kron24` | 0.43 | 0.33 | That is half a percent of the supersteps. |
| Poll local links every 4 ms, where it was every 1 ms | Seconds of compute, `kron24` | 1.41 | 1.37 | The ranges of six runs overlap, though three earlier runs gave 1.37 and 1.22. |
| | The same, `web24` | 1.20 | 1.19 | There is no difference, nor at 8 ms. |

**Wrong guesses.** We expected imbalance, but the workers' computing times lie within 3% of their mean on `web24`, and within 6% on `kron24`. We also
expected fresh frames to cost page faults, but the allocator keeps their memory, and the faults all but stop after the first few supersteps.
Copies in user space take about 4% of a superstep's samples, so sparing a worker's own slots their frame was again not tried.
Saving does matter to a short job: 20 iterations of `web24` computed in 1.05 s with it and 0.92 s without, in one run each.
