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
