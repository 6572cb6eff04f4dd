# Version 0.2.0 beside `8565f6d` and the baseline

`b9c77da2`, `8565f6d`, `d119af3` and the yardstick took turns, in that order, for three rounds of `bench/tables` on a machine that ran nothing else. [Another page](earlier-figures.md#one-machine) has the method
and the whole jobs, and [every trial](../bench/results/tables-b9c77da2.csv) is kept. `web24` had the seeds 90411 to 90413, one for each round, and the other generated graphs had 90411. Nothing was tuned on them.
The Python row is left out of that file, since it could not be compiled without a package that the machine lacked.

## The targets

| Computing 20 iterations, over the yardstick's time | `b9c77da2` | `8565f6d` | Target |
|---|--:|--:|---|
| `web24` | 0.53, 0.48, 0.54 | 0.81, 0.73, 0.97 | 0.45, **missed** |
| `kron24` | 0.55, 0.50, 0.51 | 0.54, 0.71, 0.60 | 0.35, **missed** |

The targets were set where `8565f6d` had 0.59 and 0.42, so they asked for 0.76 and 0.83 of its time. The medians here are 0.65 and 0.78 of it. [Another page](superstep-roofline.md#one-machine) has what is left in a superstep.

**No job of 50 iterations with default options got slower,** in any of these rounds. Over `8565f6d`, the medians are 0.77 on `web24`, 0.85 with the three losses, 0.81 on `cnr83`, 0.88 on `kron24` and 0.96 with hashed ids.

## What did get slower

| Median seconds | `b9c77da2` | `8565f6d` | Cause |
|---|--:|--:|---|
| Writing `web24` | 0.21 | 0.15 | The last checkpoint is coded, sent to peers and written to disk |
| The same with hashed ids | 0.46 | 0.19 | Not traced beyond that |
| Recovering from the three losses | 1.96 | 1.46 | Probably that so short a job has not saved its graph, and rebuilds from the input |
| Loading a prepared `web24` | 0.40 | 0.22 | Probably the plan, which now sets sinks apart |
| The whole of `sssp` on a prepared `road24` | 0.85 | 0.76 | Writing, and 0.08 s of loading that were not traced |
| Loading `kron24`, over six jobs | 2.82 | 2.65 | Within the ranges. Its processor time was the same on a busy machine |

One job of 20 iterations on `kron24` was slower too, at 4.55 against 4.02 s. So was the only run of `cnr83` with `--compress always`, at 4.76 against 4.21. Memory grew by 4 to 7%.

## An earlier comparison

This was of `f10677e1`, on another host and with seed 7311. That host withheld much time in the first round. Its yardstick was slower on `kron24`, so the ratios were 0.46, 0.25 and 0.34.

| Whole job, seconds | `f10677e1` | `8565f6d` | `d119af3` |
|---|--:|--:|--:|
| `web24` | 4.96, 3.92, 3.93 | 5.31, 5.19, 5.40 | 7.79, 6.81, 6.76 |
| `cnr83` | 4.93, 4.74, 4.06 | 5.14, 4.96, 5.05 | |
| `web24` with hashed ids | 10.35, **11.95**, 10.70 | 11.74, 10.92, 11.38 | |
| `kron24`, 20 iterations | **5.83**, 4.41, 4.17 | 5.12, 4.83, 4.49 | 5.35, 5.39, 5.22 |

## Other engines, and Python

These are all the runs of the later `2d38b691`, on a `web24` of seed 90414 and another quiet machine. `kron24` and webgraph-cli were not run again, and the chart is still of [version 0.1.0](runs-on-one-machine.md).

| Seconds | Load | Compute | Whole command |
|---|--:|--:|--:|
| Lockstep, 20 iterations | 1.31, 1.44, 1.41 | 0.94, 1.13, 1.03 | 2.64, 2.94, 2.81 |
| NetworKit | 40.6, 16.2, 15.9 | 5.47, 5.75, 5.70 | 49.6, 25.4, 25.0 |
| GraphX | 29.1 | 99.0 | 143 |
| Lockstep, 50 iterations | 1.43, 1.50, 1.43 | 2.79, 2.50, 2.47 | 4.62, 4.41, 4.29 |
| The same from `examples/pagerank.py` | 1.51, 1.44, 1.39 | 3.48, 3.34, 3.46 | 6.82, 6.61, 6.64 |

## Building while reading

It was not built. Here it could gain nothing, since reading from memory keeps each worker's core busy. On 16 machines it could hide at most the build, which [took 3.2 s](loading-pipeline.md#on-16-machines) after 22 s of reading.
It is no small change, because the ranges and the hubs are known only once every split has been sampled.
