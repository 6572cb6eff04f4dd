# The baseline

Commit `d119af3` is the first that ran the main job from edge files to durable ranks. Later versions are
measured against it with `bench/main-job --binary`, which uses only the public commands.

PageRank, 20 iterations, 16 workers of one thread on 16 cores; medians of three runs, in seconds:

| Machine, graph | Load | Compute | Write | Whole command | Bytes an edge |
|---|---|---|---|---|---|
| Xeon, `web24` | 1.25 | 1.15 | 0.14 | 2.91 | 10.9 |
| Xeon, `kron24` | 1.65 | 1.24 | 0.11 | 3.29 | 11.1 |
| EPYC, `web24` | 2.17 | 2.15 | 0.15 | 4.77 | 10.8 |
| EPYC, `kron24` | 2.78 | 2.51 | 0.11 | 5.65 | 11.2 |

Single runs on a busy Xeon, all checked by an independent program: `wcc` took 6.8 s on `web24` and 5.2 s on
`kron24`, `checksum` 3.3 s on each, and `sssp` 6.2 s on `road24`, in 4,130 supersteps after the first.

`runs-on-one-machine.md` has the baseline measured again, in turn with the current version.
