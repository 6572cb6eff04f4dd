# The figures of earlier versions

These are the headline figures of earlier versions, with their methods. [The manual](../docs/performance.md) has the current ones, and [the changelog](../CHANGELOG.md#releases) names the releases.
A figure that names no version is of a build that called itself 0.1.0. Every answer was verified, and times are in seconds. The machines were virtual, on shared AMD EPYC hosts, so differences under 15% are noise.

| Graph | What it is | Vertices | Edges |
|---|---|--:|--:|
| `web24` | A synthetic crawl in URL order | 16.8M | 268M |
| `kron24` | Graph500's graph, which has no locality | 8.9M | 268M |
| `cnr83` | 83 joined copies of the real crawl cnr-2000 | 27.0M | 267M |
| `road24` | A street grid | 16.6M | 47M |

## The main job

This is 50 iterations of PageRank on 257 joined copies of `web24`: 4.3 billion pages and 69 billion links, from Parquet files to `_SUCCESS`.
It ran on 800 one-thread workers on 100 machines of 8 cores and 32 GiB, with TLS, default settings and no spares. One worker was killed while
loading, one was frozen at superstep 25, and one was killed while writing. These are [all three runs](../bench/results/scale/full-size), and
[these commands](../bench/machines/README.md#several-workers-on-each-machine) repeat them.

| | First | Second | Third |
|---|--:|--:|--:|
| **Whole job** | **149.2** | **142.0** | **137.7** |
| Load, with the first loss | 27.4 | 25.6 | 22.4 |
| Supersteps, with checkpoints and those redone | 101.7 | 97.8 | 96.9 |
| Recovery from the other two losses | 13.7 | 12.6 | 13.0 |
| Write | 6.3 | 5.9 | 5.4 |
| Supersteps redone | 2 | 2 | 4 |
| Largest worker, GiB | 1.19 | 1.19 | 1.21 |

**The store was on the workers' own machines,** so saving crossed no network, and neither did most reading. A separate store is slower.
The losses were of single processes, not of machines. Input whose rows are in no order takes 30 to 35 s longer to load.

## From disk, on 64 workers

Version 0.2.0 ran that job on 64 workers with one core, 4 GiB, a disk of 250 MiB/s and a link of 1 Gbit/s each, and a separate store. Eight workers were lost while loading and
16 at superstep 35, with their disks; empty ones joined two minutes later. It took **51 minutes, which misses the aim of 30.** With hashed ids a superstep took 150 s, which projects to three hours against an aim of one. That job was stopped after ten supersteps, and so was not verified.

On the same workers, `wcc` took **9.8 minutes** for 4.3 billion vertices and 6.0 billion edges with hashed ids, while 16 workers were killed.
Each is one run with `--exchange direct --compress always`. The journal has [the details](lean.md), and [these commands](../bench/machines/README.md#the-lean-job) repeat them.

## A separate store, and whole machines lost

This is that job on 11 billion links and 16 machines of 8 workers, with the store on 12 others. The versions [took turns](fleet.md) (`bench/machines/drive … plain,main-1`).

| | Version 0.2.0 | Release `8565f6d` | Ratio of medians | Aim |
|---|--:|--:|--:|--:|
| No faults | 96, 87, 106 | 147, 195, 140 | 0.65 | 0.6, missed |
| Three machines lost, one in each phase | 126, 174, 146 | 177, 193, 255 | 0.75 | 0.55, missed |

Version 0.2.0 took 137 s with two machines lost at once, 121 s with four, and 91 s without faults or checkpoints. Each is one run.
In version 0.1.0, TLS cost 8% of a job on 16 one-core machines, and a worker at half speed cost a long job 17 to 21%.

## A thousand machines

On 974 one-core workers and `web24`, an empty superstep took 54 ms, and one of PageRank 92 ms. The job took 16.5 s, or 27 to 30 s with the three losses.
A worker had about 60 connections, and the coordinator used under one core and 136 MiB (`bench/machines/drive … wide`, with a failure timeout of 10 s).

## Roads

`sssp` on `generated:road?side=30000`, with 893 million vertices and 2.5 billion edges, took 66.6 s on 64 workers on 8 machines that also held the store.
With a worker killed halfway it took 73.2 s. Each is [one run](../bench/results/scale/roads-64.json), in which the workers generated the edges and read no files.

## One machine

Version 0.2.0 took turns with the release before it and with the first prototype. Each had 16 one-thread workers on 16 pinned cores, and read text that was already in memory.
Each time is the median of [three](three-versions.md), with their range. `bench/tables` repeats them.

| Job | Load | Compute | Whole job | Release `8565f6d` | Prototype `d119af3` |
|---|--:|--:|--:|--:|--:|
| PageRank, 50 iterations, `web24` | 1.45 | 2.78 | 4.31 (3.95–4.63) | 5.63 (5.15–5.69) | 7.78 (6.98–7.87) |
| With the three losses | 1.46 | 3.48 | 7.06 (7.04–7.35) | 8.33 (8.14–8.52) | 15.0 (14.6–15.6) |
| With hashed ids | 7.11 | 3.13 | 10.7 (9.00–10.8) | 11.2 (10.4–11.5) | |
| `cnr83` | 1.28 | 2.71 | 4.15 (4.13–4.86) | 5.10 (4.91–5.47) | |
| `kron24` | 2.88 | 3.57 | 6.78 (6.39–6.86) | 7.72 (7.10–8.34) | 9.57 (8.90–10.7) |
| `sssp`, `road24`, in 70 supersteps | 0.67 | 0.30 | 1.17 (1.08–1.19) | 1.30 (1.29–1.30) | 8.25 (7.67–8.56) |
| [Prepared](../docs/prepare.md), which **got slower** | 0.29 | 0.38 | 0.85 (0.81–0.89) | 0.76 (0.67–0.79) | |
| `sssp`, scrambled `road24` | 2.91 | 0.45 | 3.60 (3.40–3.67) | 3.73 (3.62–3.77) | |
| `wcc`, scrambled `road24` | 0.38 | 0.19 | 0.77 (0.74–0.78) | 7.15 (6.94–7.22) | |

- Computing 20 iterations takes 0.53 (0.48–0.54) of a plain OpenMP program's time on `web24`, and 0.51 (0.50–0.55) on `kron24`. **That misses the aims of 0.45 and 0.35.**
- PageRank takes 13 bytes of memory an edge, or 17 with hashed ids.
- With [compression](../docs/compression.md), its superstep sends 0.05 bytes an edge on `web24`, 0.04 on `cnr83` and 0.07 on `kron24`.
- A prepared `web24` loads in 0.40 s. On a prepared `road24`, [100 × 100 distances](searches.md#the-two-aims) take 70 s.
- `examples/pagerank.py` computes for 1.25 to 1.4 times as long as the built-in program.

## Against other engines

Each system read `web24` as text, ran 20 iterations of PageRank in f64 on the same 16 cores, and wrote durable ranks.
`bench/peers` repeats [these trials](three-versions.md#other-engines-and-python), and checks each peer's answer against its own formula.

| System | Whole command | Of which computing | Peak memory, GiB |
|---|--:|--:|--:|
| Lockstep 0.2.0 | 2.81 (2.64–2.94) | 1.03 | 3.2 |
| NetworKit 11.3 | 25.4 (25.0–49.6) | 5.70 | 13.4 |
| Spark 4.3.0, GraphX, in local mode, one run | 143 | 99.0 | 51.1 |

The work [differs](runs-on-one-machine.md#how-the-work-differs). GraphX drops dangling rank, and its peak reflects a heap of 75 GiB.

These are [medians of version 0.2.0](peers.md#the-other-built-in-programs), from `bench/peers --program`.

| Job | Lockstep | NetworKit | SciPy |
|---|--:|--:|--:|
| `wcc`, 67 million duplicate records | 1.9 | 45.8 | 24.5 |
| `scc`, a crawl of 4 million pages | 1.9 | 9.8 | 6.7 |
| `kcore`, the same | 5.2 | 7.0 | |
| `triangles` | 7.0 | 9.9 | |
| `lcc --undirected` | 10.2 | 9.2 | |
| [`louvain`](louvain.md#where-it-stands) | 10.7 | 12.1 | |
