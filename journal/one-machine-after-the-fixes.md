# What the fixes, the ending and kept plans cost on one machine

**Question.** The new checks of inputs, links and memory, the ending, the table of health and kept plans were each measured on a busy host, or not at all. Did they slow the main job down?

`bench/main-job --workers 16 --trials 1`, with and without `--faults`, ran 50 iterations on `web24` from Parquet: 16.8 million pages and 268 million links. The machine had 32 virtual AMD EPYC cores and ran nothing else.
The versions took turns, and every rank was within 4e-15 of the reference. Times are in seconds.

| | `923f5424` | `8c050406` | Ratio of the medians |
|---|--:|--:|--:|
| No faults | 4.59, 4.42, 4.23 | 4.55, 4.56, 4.27 | 1.03 |
| Three workers lost | 7.05, 7.29, 7.36 | 6.81, 6.89, 6.77 | 0.93 |
| Of that, recovery | 1.97, 1.95, 1.95 | 1.83, 1.72, 1.82 | 0.93 |
| Supersteps redone | 11, 2, 12 | 3, 4, 4 | |
| Peak memory without faults, GB | 4.10, 4.05, 4.09 | 4.17, 4.23, 4.14 | 1.02 |

Without faults the difference is within the noise. The changes were measured only together, and `8c050406` still had [the lasting connections for fragments](fragment-connections.md).
One machine shows nothing of the ending or of slow hosts, which cost most on 800 workers.

**The release** took the same three turns later, on a slower host, and [the manual](../docs/performance.md#one-machine) has its times. By the medians it takes 0.98 of the time of `923f5424` without faults, and 1.05 with the losses.
Its recovery is 0.2 s shorter there, but its supersteps take 0.7 s longer, which was not traced. The first prototype was not timed again.
