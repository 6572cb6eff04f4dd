# Runs on one machine

These are all the runs of version 0.1.0, with its targets. [The manual](../docs/performance.md) has the current figures.

These figures are of one machine, over loopback TCP, with the input already in memory; [another page](runs-on-separate-machines.md) has separate machines.
Unless the text says otherwise, a job has 16 workers of one thread on 16 pinned cores of an AMD EPYC virtual machine (32 cores, 126 GiB).
A time is in seconds, as the median of three alternating rounds with their range. A ratio is of each round's own two times.
Other tenants shared the host, so differences under 15% are noise. Every answer was verified. Missed targets are in bold.

The *yardstick* is a plain C++ program that reads the same text on the same cores and writes nothing. It is not in this repository.
It also made three of the graphs, with seeds that nothing was tuned on. `web24` is a crawl in URL order with 16.8M pages and 268M edges.
`kron24` is Graph500's graph of 8.9M vertices and 268M edges, which has no locality. `road24` is a street grid of 47M edges.
`cnr83` is 83 joined copies of the real crawl cnr-2000, with 27.0M pages and 267M edges.

## PageRank's traffic and time

This section compares commit `a4f10cc` with `cfb7f4f`, which came before [compression](../docs/compression.md),
[propagation blocking](propagation-blocking.md) and [renumbering by communities](../docs/architecture.md#communities).
The two took turns on a machine that ran nothing else. Every graph was read from edge files, and the yardstick's seed was 9417.
[The trials](../bench/results/traffic-a4f10cc.csv) are kept.

### The targets

| | `cfb7f4f` | `a4f10cc` | Target |
|---|--:|--:|--:|
| Bytes sent for each edge and superstep, `web24` | 0.455 | 0.113 | 0.15 |
| The same, `cnr83` | 0.130 | 0.053 | 0.065 |
| The same, `web24` with scrambled ids | 2.997 | 0.124 | 1.0 |
| The same, `kron24` | 0.778 | 0.207 | None |
| The whole job on scrambled `web24`, over that on `web24` | 2.81 (2.56–3.14) | 1.85 (1.38–1.92) | 2.0 |
| Computing 20 iterations, over the yardstick's time, `web24` | 0.88 (0.87–0.96) | 0.63 (0.62–**0.77**) | 0.65 |
| The same, `kron24` | 0.46 (0.44–0.59) | 0.44 (0.41–**0.49**) | 0.45 |

The bytes are of 50 iterations, and were the same in every round to four decimal places. `a4f10cc` ran with `--compress always` for them,
which is an option that `cfb7f4f` lacks. All times are with the default options, which do not compress on loopback.

Every median meets its target, but the two for computing do so by less than the noise, and **one round of three missed each of them**.
They also depend on the machine. Here the yardstick took 2.00 (1.91–2.01) s on `web24` and 3.92 (3.78–4.01) s on `kron24`.
It is faster on `kron24` elsewhere: `cfb7f4f` had a ratio of 0.75 where the target was set, and has 0.46 here. So it is the machine, more than
the new code, that meets the target for `kron24`. On another EPYC, [the commit that brought propagation blocking](propagation-blocking.md#the-result)
**missed both targets, with 0.69 and 0.56**.

### The whole job

These are 50 iterations, from submission to `_SUCCESS`. The memory is the sum of the workers' peaks. The last column is of a separate job of 20 iterations.

| Graph | Commit | Load | Compute | Write | Whole job | Peak memory, GiB | Compute, 20 iterations |
|---|---|--:|--:|--:|--:|--:|--:|
| `web24` | `cfb7f4f` | 1.53 (1.44–1.57) | 4.12 (3.90–4.38) | 0.16 (0.16–0.17) | 5.85 (5.51–6.07) | 2.71 | 1.61 (1.58–1.94) |
| | `a4f10cc` | 1.62 (1.61–1.63) | 3.43 (3.40–3.50) | 0.18 (0.17–0.19) | 5.21 (5.21–5.29) | 2.97 | 1.27 (1.18–1.54) |
| `cnr83` | `cfb7f4f` | 1.70 (1.59–1.78) | 3.38 (2.90–3.63) | 0.20 (0.20–0.24) | 5.28 (4.69–5.65) | 3.34 | 1.39 (1.32–1.44) |
| | `a4f10cc` | 1.53 (1.26–1.63) | 3.33 (2.77–3.53) | 0.25 (0.25–0.25) | 5.12 (4.28–5.41) | 3.40 | 1.21 (1.09–1.46) |
| Scrambled `web24` | `cfb7f4f` | 2.59 (2.50–2.67) | 14.2 (12.2–14.6) | 0.18 (0.16–0.21) | 17.1 (14.9–17.3) | 4.19 | 5.52 (5.39–6.06) |
| | `a4f10cc` | 5.97 (4.60–6.00) | 3.57 (2.39–3.76) | 0.23 (0.20–0.24) | 9.78 (7.20–10.00) | 3.16 | 4.02 (3.45–4.23) |
| `kron24` | `cfb7f4f` | 2.59 (2.47–2.92) | 5.38 (4.11–5.75) | 0.13 (0.12–0.14) | 8.09 (6.71–8.81) | 2.57 | 1.94 (1.69–2.36) |
| | `a4f10cc` | 2.95 (2.66–3.04) | 4.42 (4.35–4.64) | 0.16 (0.11–0.16) | 7.46 (7.24–7.80) | 3.19 | 1.76 (1.61–1.86) |

- The job on scrambled ids takes 0.57 (0.48–0.58) of its former time. Finding the communities more than doubles its load, and it then computes as
  fast as with natural ids. A job of 20 iterations is too short to repay that, so it does not look for them, and computes for longer than the job of 50.
- The other jobs gain little on loopback: `web24` takes 0.89 (0.87–0.94) of its former time, `cnr83` 0.91 (0.91–1.02) and `kron24` 0.96 (0.85–1.08).
  For the last two, the new version was the slower in one round. Compression is meant for jobs [on separate machines](runs-on-separate-machines.md).
- Memory grew by 9% on `web24`, 2% on `cnr83` and 24% on `kron24`. It fell by 25% on scrambled `web24`.

### With three losses

This section compares `cfb7f4f` with a later commit, `4e433fa`, which keeps [replicas on peers](replicas.md) and notices a frozen worker sooner.
The two took turns on a machine that ran nothing else, with 50 iterations on a `web24` of seed 58213 and default settings. [The trials](../bench/results/losses-4e433fa.csv) are kept.

In the *three losses*, one worker is killed in loading, one is frozen halfway, and one is killed in writing. There are no spares, so each such job ended on 13 workers, in its
fourth attempt. In the last two rows, one worker is killed at superstep 30 (once at 31), and the store is limited to 20 MiB/s.

| Faults | Commit | Load | Compute | Recovery | Write | Whole job | Supersteps redone | Peak memory, GiB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| None | `cfb7f4f` | 1.66 (1.59–1.66) | 3.99 (3.98–3.99) | | 0.24 (0.22–0.26) | 5.90 (5.78–5.90) | | 2.62 (2.37–2.64) |
| | `4e433fa` | 1.59 (1.58–1.66) | 3.29 (3.25–3.75) | | 0.14 (0.14–0.16) | 5.01 (4.99–5.56) | | 2.97 (2.95–2.98) |
| Three losses | `cfb7f4f` | 2.15 (2.08–2.18) | 10.0 (9.95–10.5) | 0.51 (0.44–0.55) | 0.17 (0.17–0.19) | 12.8 (12.7–13.4) | 6 (6–8) | 2.35 (2.35–2.37) |
| | `4e433fa` | 1.90 (1.85–1.92) | 3.82 (3.60–4.72) | 1.20 (1.19–1.34) | 0.09 (0.07–0.10) | 6.94 (6.79–8.09) | 4 (2–11) | 2.76 (2.75–2.77) |
| A kill, with a slow store | `cfb7f4f` | 1.61 (1.49–1.75) | 6.23 (6.17–7.57) | 0.42 (0.39–0.43) | 2.07 (2.04–2.59) | 10.3 (10.1–12.3) | 30 (30–31) | 2.61 (2.61–2.61) |
| | `4e433fa` | 1.53 (1.52–1.55) | 3.80 (3.71–4.40) | 0.18 (0.17–0.39) | 0.18 (0.16–0.20) | 5.90 (5.55–6.34) | 3 (1–**14**) | 3.76 (3.04–3.78) |

At `4e433fa` the time for recovery includes the time to notice a failure. At `cfb7f4f` it does not, and the 5 s that pass before the frozen worker is given up count as computing.
The memory is that of the workers that finished the job.

- **The three losses should add at most 3 s to the job.** They added 1.95 s by the median of the rounds, and 2.52 s in the worst. At `cfb7f4f` they added 7.04 s, and 7.53 s in the worst round.
- **The kill should cost at most 8 supersteps, and one round of three missed that.** The rounds redid 3, **14** and 1. The cause of the 14 was not found. Checkpoints on the peers
  keep to a share of the time, so nothing bounds the supersteps between two of them. One round of the three losses redid 11. After the kill, `cfb7f4f` started over in every round.
- **The job should not wait for the slow store,** and it did not. Recovery took 0.39 s at worst and writing 0.20 s, and the whole job took 0.34 to 1.33 s longer than without faults.
- Without faults, the job takes 0.86 (0.85–0.94) of its former time, and 13% more memory. With the slow store, the memory reached about 3.8 GiB in two rounds.

### Parquet

Parquet with zstd and either of these encodings should load no slower than text. Both meet that target. These are jobs of 20 iterations on `web24` at `a4f10cc`.
PyArrow 27 wrote the files, with 64-bit ids and version 2 pages. [The journal](parquet-encodings.md) has other writers and encodings.

| Input | Size, MiB | Load | Over text |
|---|--:|--:|--:|
| Text | 4,249 | 1.50 (1.50–1.58) | |
| `DELTA_BINARY_PACKED` | 827 | 1.29 (1.22–1.31) | 0.86 (0.77–0.87) |
| `BYTE_STREAM_SPLIT` | 584 | 1.44 (1.43–1.47) | 0.96 (0.93–0.96) |

### Repeating these figures

Each round ran the first command for each graph and binary, and the second for `web24` and `kron24`. The rounds with losses ran the other three for each binary.
`lockstep generate` makes graphs of the same kinds as the yardstick's, and `bench/traffic` does so itself if it is given none.

```sh
bench/traffic --binary old/lockstep --verifier new/lockstep --cache answers/ --pin --trials 1 --graph web24=web24/
taskset -c 0-15 ./yardstick pagerank web24/ --iterations 20
bench/main-job --binary old/lockstep --verifier new/lockstep --cache answers/ --pin --trials 1 --input web24/
bench/main-job --binary old/lockstep --verifier new/lockstep --cache answers/ --pin --trials 1 --input web24/ --faults
bench/main-job --binary old/lockstep --verifier new/lockstep --cache answers/ --pin --trials 1 --input web24/ --faults kill --fault-superstep 30 --store-bandwidth 20MiB
```

## The older tables

The sections from here to [Hubs and memory](#hubs-and-memory) are of commit `85f1bbf`, and [their trials](../bench/results/tables.csv) are kept.
The section above supersedes their times for PageRank with the default options, with or without losses, their memory, and their comparison of computing with the yardstick's.
Such figures remain below only where another row is compared with them. The *baseline* is the first complete version, `d119af3`.

One command repeats them all, or the tables that it is given. Without `--yardstick`, Lockstep makes graphs of the same kinds.

```sh
target/venv/bin/python bench/tables --results trials.csv --seed 2027 --baseline old/lockstep --yardstick ./yardstick
```

`main` and `twenty` ran on one machine, and the other tables on a busier one of the same type.

## The main job

This table shows what saving and encryption cost 50 iterations of PageRank at `85f1bbf` (`bench/tables main`).
The three losses are [those above](#with-three-losses).

| | `web24` | Baseline | `kron24` | Baseline |
|---|--:|--:|--:|--:|
| No faults | 6.28 (5.62–7.01) | 7.24 (7.01–7.63) | 8.31 (8.10–8.42) | 10.1 (9.9–10.1) |
| With `--checkpoint-every 0` | 5.85 (5.64–6.01) | 7.36 (7.30–8.08) | 8.11 (7.69–8.45) | 10.3 (9.3–10.8) |
| With `--tls always`, which the baseline lacks | 6.87 (6.26–7.06) |  | 9.19 (8.22–9.70) |  |
| Three losses | 13.4 (12.9–13.5) | 15.4 (13.9–16.1) | 15.6 (14.7–16.3) | 19.2 (18.6–20.1) |
| Three losses, with `--tls always` | 14.1 (13.6–14.3) |  | 16.0 (15.5–16.8) |  |
| The aim for those at the time: 1.6 times no faults, plus the 5 s timeout | 15.0 | | 18.3 | |

- **Saving** the graph and checkpoints should cost 10% at most. By medians it cost 7% on `web24` and 2% on `kron24`.
  The rounds gave 4, 0 and **20%**, and 8, 0 and 0%.
- From a kill to computing again took 0.25 (0.22–0.29), or 0.31 (0.28–0.42) onto a spare (`bench/tables kill`).
  The aim is a quarter of the load, which took 1.7 to 2.1.

[The journal](profile.md) has profiles of this job, before and after propagation blocking.

## Twenty iterations

This table shows how the threads and the input change the whole command for 20 iterations at `85f1bbf` (`bench/tables twenty`).

| The whole command | `web24` | `kron24` |
|---|--:|--:|
| 16 workers of one thread | 3.72 (3.63–4.23) | 5.64 (4.94–5.75) |
| The baseline on those workers | 5.05 (4.56–5.15) | 6.22 (5.69–6.34) |
| 4 workers of 4 threads | 3.75 (3.25–4.07) | 4.28 (4.25–4.89) |
| 1 worker of 16 threads | 4.23 (4.04–4.37) | 5.03 (4.87–5.16) |
| Parquet input, as DuckDB writes it | 4.08 (3.71–4.17) | 5.72 (4.68–6.51) |
| Random 64-bit ids, in 15.8 bytes an edge | | 7.64 (7.09–7.68) |

At `a4f10cc`, one run with random ids took 14.8 bytes an edge, where the target is 16.
The command should take at most 0.75 of the yardstick's load and compute. It took 0.44 (0.44–0.49) on `web24`, and 0.60 (0.57–0.64) on `kron24`.
DuckDB's Parquet took 1.02 (0.96–1.12) times as long as text on `web24`, and **1.13** (0.83–1.16) on `kron24`.

## Roads and components

`bench/tables roads prepared`. The yardstick computes with Dijkstra's algorithm or union-find, on one core. The baseline was not run where it would
pass messages over a whole graph for thousands of supersteps.

| | Supersteps | Load | Compute | Whole job | Compute over the yardstick's | Aims |
|---|--:|--:|--:|--:|--:|--:|
| `sssp`, `road24` | 70 | 0.82 (0.75–1.02) | 0.47 (0.46–0.56) | 1.43 (1.42–1.80) | 0.033 (0.032–0.049) | 300, 0.07 |
| Baseline | 4,136 | 0.73 (0.71–0.73) | 10.9 (9.0–11.4) | 11.8 (10.0–12.3) | | |
| `sssp`, `road24` with scrambled ids | 112 | 4.09 (4.00–4.55) | 0.64 (0.58–0.72) | 4.98 (4.77–5.53) | 0.027 (0.026–0.030) | 600, 0.15 |
| `wcc`, `road24` | 32 | 0.69 (0.66–0.70) | 2.67 (2.66–2.87) | 3.57 (3.53–3.72) | | 60 |
| `wcc`, `road24` with scrambled ids | 30 | 1.27 (1.10–1.55) | 12.6 (10.0–13.2) | 14.4 (11.5–14.8) | | 60 |
| `wcc`, a chain of 10M scrambled ids | 48 | 0.42 (0.38–0.49) | 8.21 (6.81–9.02) | 8.89 (7.35–9.65) | | 60 |
| `wcc`, `kron24` | 13 | 6.33 (5.90–7.74) | 0.70 (0.69–1.00) | 7.35 (6.83–8.99) | **0.102** (0.087–0.154) | 0.08 |
| Baseline | 8 | 6.40 (6.15–6.88) | 3.02 (2.70–3.14) | 9.57 (8.99–10.21) | | |

The whole job on scrambled ids took 0.21 (0.19–0.22) of the yardstick's load and compute, against an aim of 2.
**`wcc` misses on `kron24`.** It passes about once over the edges in both directions, at the speed of memory;
[the journal](components.md) has three designs.

A job on a [prepared graph](../docs/prepare.md) should load in a fifth of the time. That holds for PageRank on `web24`, with 0.12 (0.12–0.17), and on
`kron24`, with 0.10 (0.09–0.13), and for `sssp` with scrambled ids, with 0.08 (0.06–0.10).
**It misses for `sssp` on `road24`, with 0.32 (0.27–0.40).** What remains is the plan, and laying the edges out by sender.

## A program in Python

`examples/pagerank.py` should compute within 1.3 times the built-in's time. Fifty iterations of `web24` took 6.13 (5.87–6.34) against
6.11 (5.06–6.57), or 0.96 (0.93–1.25) times (`bench/tables python`). The built-in's rounds were slow and uneven here; four quieter
ones at `1ce5b9c` gave 1.16 to **1.32**. Programs that do less for each vertex [fare worse](python-programs.md).

## Hubs and memory

`bench/tables hubs memory`, one run each. With hubs of 30M in-links and 10M out-links added to `web24`, the busiest worker had at most 1.05 times the
mean edges, traffic or memory among 16 workers, and 1.19 times among 256, which shared all 32 cores.

| `checksum --no-combiner` | `--memory` | Largest peak | Spilled |
|---|--:|--:|--:|
| `web24`, 5 iterations, 36.5 s | 384 MiB | 291 MiB | 15.5 GiB |
| 30M edges to one vertex, whose inbox is 229 MiB; 3 iterations (`d624ca8`, on a Xeon) | 96 MiB | 63 MiB | 1.7 GiB |

At first that row had 30M distinct senders. It was refused, as needing 179 MiB, and so has a million now. Neither run is among the kept trials.

## On a bad network

`bench/bad-network` runs 100 iterations of `checksum` on 8 workers, each in a network namespace with a link of 400 Mbit/s. It cuts
connections, loses packets and slows a link, and compares each time with a run without faults. [The journal](bad-network-benchmark.md)
says how the faults are made. These are three runs of `127786d` on the yardstick's `web22`, on an idle machine, in seconds:

| Fault | Time | Evicted |
|---|---|---|
| None | 9.95, 10.37, 9.93 | Nobody |
| Five connections in turn stop for good | 12.79, 12.89, 12.86 | Nobody, and nothing is rolled back |
| Two workers lose 20% of the packets sent to them | 13.26, 14.40, 15.41 | Those two |
| One link drops to 60 Mbit/s | 12.48, 12.25, 12.23 | That worker |
| All links lose 2% | 13.18, 14.42, 12.80 | Nobody |

Without faults, `cfb7f4f` took 8.99, 9.73 and 9.16 s in turn with these, so the new links cost 9% here. On a busy machine, the two lossy workers
were sometimes found one after the other, and the job then took up to 21 s.

## Not measured again

These are of `0304670`, [whose trials](../bench/results/tables-0304670.json) are kept too. That commit could not yet [move partitions](../docs/architecture.md#moving-partitions) away from a slow worker.

- A superstep on the 15 survivors of a kill took 0.93 to 1.06 times as long as before (EPYC; `bench/main-job --pin --faults kill`).
- With a straggler that runs a fifth of the time, 500 iterations took 30.3 and 31.1 s, against 24.6 and 34.0 without (a busy Xeon; `--faults straggler`).
- From scale 22 to 26, the time for each edge rose 1.1 times on `web` and 1.4 times on `kron` (a busy Xeon; `--scale`).

## Against other engines

One job on three systems: text edge files in, 20 iterations of PageRank in f64, durable Parquet ranks out. On the same 16 cores, Spark's GraphX
takes 31 times as long as Lockstep, and NetworKit 6 times. Most of NetworKit's time is loading; in computing alone it takes 3 to 4 times as long.

![Seconds for the whole job on each system, by phase](../docs/peers.svg)

| Graph | System | Load, s | Compute, s | Write, s | Whole command, s | Over Lockstep | Peak memory, GiB |
|---|---|--:|--:|--:|--:|--:|--:|
| `web24` | Lockstep `6f06bf9` | 1.69 (1.68–1.81) | 1.78 (1.63–1.90) | 0.14 (0.13–0.15) | 3.80 (3.76–3.96) | 1.0 | 2.38 (2.37–2.60) |
| `web24` | NetworKit | 15.3 (15.1–17.1) | 5.28 (5.03–6.00) | 0.15 (0.15–0.16) | 23.9 (23.4–27.1) | 6.3 | 13.4 (13.4–13.4) |
| `web24` | Spark GraphX | 22.3 (21.5–30.3) | 79.9 (75.2–84.1) | 4.17 (4.12–4.18) | 117.0 (113.1–128.7) | 30.8 | 50.1 (48.6–51.4) |
| `kron24` | Lockstep `6f06bf9` | 3.19 (2.90–3.40) | 2.51 (2.46–2.61) | 0.12 (0.10–0.13) | 6.05 (5.72–6.42) | 1.0 | 2.36 (2.36–2.48) |
| `kron24` | NetworKit | 25.0 (22.8–25.0) | 9.75 (9.03–10.87) | 0.10 (0.09–0.11) | 36.7 (36.1–37.8) | 6.1 | 12.5 (12.5–12.5) |

The systems took turns on a third machine of the same type, with graphs of another seed. `6f06bf9` came shortly before `85f1bbf`. The whole command includes
starting and ending processes. Spark was not run on `kron24`. [Every trial](../bench/results/peers.json) is kept.

```sh
bench/peers --input web24 --peers networkit spark
bench/peers --input kron24 --peers networkit
bench/peers --scale 20 --cores 4                 # makes its own graph; for a small machine
bench/chart                                      # the chart and the table, from bench/results/peers.json
```

### How the work differs

| | Lockstep 0.1.0 | NetworKit 11.3 | Spark 4.3.0, GraphX |
|---|---|---|---|
| Runs as | 16 processes of one thread, over TCP | One process of 16 threads | One JVM (OpenJDK 17.0.15), `local[16]` |
| Loading | Its own reader | Polars 2.2.0, NumPy and SciPy, then `GraphFromCsr`; partly serial | `textFile`, then `Graph.fromEdges`, in 48 partitions |
| Algorithm | `pagerank` | `PageRank` with `DistributeSinks`; also computes the change in each iteration | `staticPageRank`; counting degrees is part of computing |
| Dangling rank | Spread evenly in each iteration | The same | Dropped |
| Normalisation | None; ranks sum to 1 | The same | Once, at the end, so that the mean rank is 1 |
| Repeated edges | Counted | Counted | Counted |
| Worst relative distance from Lockstep | | 8.9e-13 | 2.4e-2, after dividing by the number of vertices |
| Ready for a lost worker | Yes; default checkpoint settings | No | By lineage, on a cluster; no checkpoints |
| Output is synced | By Lockstep | By the benchmark, counted as writing | By the benchmark, counted as writing |
| Peak memory is | The sum of the workers' peaks | The process's peak | The JVM's peak |

GraphX's formula has the same limit as Lockstep's but takes another path there, so after 20 iterations the
absolute differences sum to 6.4e-4. To show that this is the only difference, NetworKit is also run with dangling
rank dropped, and GraphX agrees with that to 8.5e-13. The benchmark fails if NetworKit is more than 1e-9 from
Lockstep, or GraphX more than 1e-9 from its formula, at any vertex.

Spark gets Kryo, the parallel collector, huge pages and a fixed heap of 75 GiB. Its peak reflects that heap: it is
what Spark used, not the least that it needs. Local mode spares it the network. NetworKit's loader relies on ids
below 2^32, which the other two do not. [The journal](peers.md) has the settings that were tried.

### webgraph-cli

WebGraph's own tool ranks a compressed graph on one machine. It solves the same equation by another method, so it does not do the same work.

| | Lockstep 0.1.0 | webgraph-cli 0.5.0 |
|---|---|---|
| Method | Power iteration: each update reads the ranks of the one before | Parallel Gauss–Seidel: ranks are updated in place, with compensated sums. It needs fewer iterations, and no two runs give the same bits |
| Stops | After the given iterations, or at `--tolerance` | When its bound on the summed error is below 1e-6. The benchmark has it do as many iterations as Lockstep |
| Dangling rank | Spread evenly in each iteration | The same, from the sum after the iteration before |
| Repeated edges | Counted | Dropped, which leaves 221M of `web24`'s 268M edges. `cnr83` has none |
| Self-loops | Edges like any other | Counted, and solved for within the update |
| Vertices | The ids in an edge | Every id up to a number that it must be told: 43.3M for the 27.0M of `cnr83`. The others only scale the ranks |
| Input | Edge files | The transpose as a BVGraph, with an index of its offsets. `webgraph from arcs` makes it, and parses on one thread |
| The graph in memory | 16-bit source numbers, among 16 processes | Compressed and mapped, and decoded in each iteration: 350 MiB for `web24`, 211 MiB for `cnr83` |
| Output | Parquet, synced | An array of floats without ids, synced by the benchmark |
| Ready for a lost worker | Yes | No |

These are seconds for 20 iterations on 16 cores, with Lockstep at `af96241`. There was one run of each, on a machine that ran nothing else, and
[the trials](../bench/results/peers-webgraph.json) are kept. The loading of webgraph-cli is mostly its count of the out-degrees, on one thread.
Whoever has the transpose already pays nothing for converting. Like Lockstep, it was not built for the native processor.

| Graph | System | Convert | Load | Compute | Write | Whole command | Peak memory, GiB |
|---|---|--:|--:|--:|--:|--:|--:|
| `web24` | Lockstep | | 1.61 | 1.58 | 0.16 | 3.55 | 2.72 |
| `web24` | webgraph-cli | 55.0 | 5.80 | 12.8 | 0.25 | 73.9 | 4.19 |
| `cnr83` | Lockstep | | 1.78 | 1.29 | 0.25 | 3.58 | 3.11 |
| `cnr83` | webgraph-cli | 50.9 | 4.44 | 9.38 | 0.53 | 65.4 | 4.08 |

Only the limits of the two can be compared. The benchmark runs both to theirs, on the distinct edges, and fails if a vertex differs by more than 1e-9;
the worst differed by 1.3e-14 on `web24`, and by 3.4e-12 on `cnr83`. It also fails if a timed run is further from the limit than its own bound allows. After 20 iterations on `cnr83`,
its errors summed to 7.2e-4, and Lockstep's to 3.3e-3, as measured on one copy.

```sh
lockstep generate --base cnr-2000.graph --copies 83 --output cnr83
bench/peers --input cnr83 --peers webgraph
```
