# The main job on 16 machines with a separate store

## The question

`bench/machines/emulate` runs this job on 8 network namespaces of 2 workers. It cannot answer these, which need 128 workers with a core each:

1. Does the background traffic of coded checkpoints pass for a slow link, so that a sound worker is evicted? The emulation's links are all alike, and no host withholds a core.
2. With 86 million edges on each worker, does the loss of two or four machines at once start the job over, and how many supersteps are redone?
3. What do protection and recovery cost when each worker has 127 peers, and the store is spread over machines?

The smallest fleet that has the published load on each worker, and of which four machines are a quarter, is 16 machines of 8 cores.

## The runs

Each machine had 8 one-thread workers. The input was 41 copies of `web24`, or 11.0 billion links, in 2,624 Parquet files. The store was SeaweedFS on 12 further machines of 3 cores, with the files dealt
round them. The jobs had 50 iterations, default settings and no spares. The MTU was 60,000, and a machine sent about 160 MB/s, through a tunnel that took one of its cores. Every rank was verified: the worst
was off by 3.7e-11 of itself at `4ba5448c`, and by 9.3e-12 at `8565f6d`. These are [all the runs](../bench/results/scale/separate-store), in seconds. Those of `4ba5448c` came first, so they do not alternate.

| | Whole job | Load | Supersteps | Recovery | Write | Supersteps redone | Sound workers evicted |
|---|--:|--:|--:|--:|--:|--:|--:|
| `4ba5448c`, no checkpoints | 102.5 | 35.8 | 58.7 | | 8.1 | | 0 |
| No faults | 128.7 | 36.2 | 84.4 | | 8.0 | | 0 |
| Two machines killed at superstep 40 | 152.8 | 40.2 | 93.8 | 11.1 | 7.7 | 11 | 0 |
| Four | 157.5 | 32.4 | 93.2 | 24.3 | 7.7 | 7 | 0 |
| Three, one in each phase | 184.0 | 58.6 | 92.7 | 21.7 | 11.0 | 14 | 0 |
| `8565f6d`, no faults | 186.9 | 39.4 | 123.9 | 11.8 | 11.8 | 2 | 24 |
| Three, one in each phase | 169.7 | 45.7 | 103.2 | 13.1 | 7.7 | 7 | 0 |

## The answers

1. No sound worker was evicted in five jobs. `8565f6d` took three sound machines for slow ones in one of its two.
2. Neither loss started the job over. The store kept up, though, so these runs do not show that the coded fragments alone would have done.
3. Protection cost 1.26 times the job, against a target of 1.10, and no recovery came near 5 s. With three losses the job was slower than at `8565f6d`.

What the time went to:

- **A copy of the whole graph to peers stopped the job without faults for 15 s.** Sorted input is no longer shuffled, and the rule for copying had misjudged its cost since. `b2ff5f0a` mends that, and has not run here.
- **The machine that was killed as writing began cost 23 s.** The last checkpoint was not protected yet, so the job rebuilt its graph and went back from superstep 50 to 44.
- **The links bound the supersteps.** The busiest worker computed for 0.4 s of 1.15, and the job sent 145 GB between machines, against about 200 at `8565f6d`. The predictor came later.
- **A recovery from one machine took 8 to 11 s:** 2.5 to read, 1 each to survey, shuffle and restore, and 3 to plan. The first plan took 6 to 7 s, with the wait for the slowest builder; `8565f6d` took 4.7 s for all of a job's plans. That was not traced.
- **Reading took 22 s,** and once 40, although the loss in that job came only after it.

Making the input took over four minutes, in which each machine read the base graph once for each gateway.

## The same job on one machine

This is `bench/main-job --seed 77`, with 16 workers on an idle machine of 32 cores. The builds took turns, and every answer was verified.

| Seconds | `8565f6d` | `0ea18bc1` |
|---|--:|--:|
| No faults | 7.24, 5.89, 6.00 | 4.39, 4.50, 4.58 |
| Three workers lost | 8.97, 8.30, 7.71 | 7.82, 7.72, 8.77 |
| Of that, recovery | 1.58, 1.45, 1.50 | 2.52, 2.44, 3.33 |

Recovery has become slower, and takes back what the supersteps have gained. The likely causes are that a short job no longer saves its graph, and that each plan sets the sinks apart.
