# Runs on separate machines

These are all the runs of version 0.1.0, with its targets. [The manual](../docs/performance.md) has the current figures.

The target is PageRank of 4 billion pages and 60 billion links on 800 workers, a few of which fail. [At that size](#full-size), with three workers lost and default settings,
it takes 138 to 149 s. Two smaller stand-ins were also run, on separate machines that share nothing but an S3 service: **dense** has the target's edges
for each worker, and **wide** has its number of workers.
The second job, shortest paths on 900 million vertices, [was run at its full size](#roads).

Every answer was verified. [The records](../bench/results/scale) have each job's report, command and commit,
and [these scripts](../bench/machines) repeat the runs. Times are in seconds unless a unit is given.

**The machines.** Outside the first two sections below, each worker is a virtual machine with one EPYC core and 4 GiB. Its traffic goes through a
tunnel that uses that same core, at about 100 MB/s. Hosts are shared: on equal work the slowest machine took 1.9
to 3.6 times as long as the fastest, and a barrier waits for the slowest. The store is SeaweedFS on 24 machines
of three cores, without fsync, and moves about 1 GB/s over a phase, and up to 3.3 in its best second.

**The main job** is 50 iterations from files to `_SUCCESS`, with no spares. One worker is killed in loading,
one frozen at superstep 25, and one killed in writing.

**Computing** is the time that a worker's own threads ran in user mode. It leaves out the kernel, the tunnel,
and time that the host took away. A **bare** barrier or exchange is [the doctor's](../docs/doctor.md), on the same machines.

## Full size

The graph is 257 copies of `web24` on a fresh seed, with 4,310,405,028 pages and 68,814,208,719 links, as Parquet. The main job ran at `925d82a` on 100 virtual
machines of 8 cores and 32 GiB, with TLS and otherwise default settings. Every rank of every run was within 2e-11 of the reference, and no worker but the three victims was lost.
These are all the runs that were made of that commit, and [their records](../bench/results/scale/full-size) are kept.

| | 800 workers, first run | Second | Third | 100 workers of 8 threads |
|---|--:|--:|--:|--:|
| **Whole job** | **149.2** | **142.0** | **137.7** | **157.5** |
| Load, with the first loss | 27.4 | 25.6 | 22.4 | 25.4 |
| Supersteps, with their checkpoints and those redone | 101.7 | 97.8 | 96.9 | 102.1 |
| Recovery from the other two losses, with the time to notice | 13.7 | 12.6 | 13.0 | 24.8 |
| Writing and publishing | 6.3 | 5.9 | 5.4 | 5.2 |
| A superstep: the median, and the worst | 1.45, 4.5 | 1.32, 5.6 | 1.32, 4.5 | 1.00, 5.3 |
| Supersteps redone | 2 | 2 | 4 | 7 |
| The newest checkpoint in the store: its superstep, and when it was complete | 1, 73 | 1, 65 | 1, 61 | 19, 117 |
| Largest worker, GiB | 1.19 | 1.19 | 1.21 | 8.17 |

The aim for the worst run was 180 s, and the goal is 90 s. At `cfb7f4f` the same job took 841 s, and needed a failure timeout of 30 s.
With 8 threads, each loss is that of a whole machine's share. [These commands](../bench/machines/README.md#several-workers-on-each-machine) repeat the runs, with `--victims` and the steps `main-1,main-2,main-3`.

- **The machines also held the store**, so saving crossed no network, and neither did most reading. A separate store will make loading and writing slower.
  Recovery may be slower too: it took the state from the peers, but read the lost worker's share of the graph from the store, which was 0.3 GB on 800 workers.
- **The store's checkpoint was far behind.** The graph's 246 GB are saved first, and no run completed a second checkpoint in the store. Single losses resumed from the copies on peers. The loss of
  an owner together with its holder, or of all power, would have gone back to superstep 1 (19 on 100 workers), or to the start before that checkpoint was complete.
  The store is now given [the newest checkpoint](bugs/store-got-the-first-checkpoint.md) instead, which has not been measured at this size.
- **The largest cost is the supersteps themselves.** The exchange and the wait for the slowest of 100 shared hosts take most of each. A checkpoint on the peers stops the job for 2.4 to 3.1 s, and the first run took four of those.
- **A recovery in the supersteps took 7 to 8 s on 800 workers, and 16 s on 100.** On 800, about 2 s go to noticing a frozen worker, 1 s to linking, 2.5 s to agreeing on where to resume and moving partitions, and 2 s to planning.

### Without losses, before copies on peers

The graph is 257 copies of `web24`, with 4,310,398,860 pages and 68,862,214,263 links, as Parquet. It ran at `a4f10cc` on 800 one-thread workers, on 100 virtual
machines of 8 cores, with TLS and the default failure timeout. The same machines held the store, so saving crossed no network, and neither did most reading. A separate store will be slower.
Each column is one run. No worker was killed or evicted, and every rank was within 1e-10 of the reference. [The records](../bench/results/scale/full-size) are kept.

| | `--max-store-transfers 200` | Default, which was 32 | Rows in no order | Aim |
|---|--:|--:|--:|--:|
| Iterations | 50 | 50 | 2, without checkpoints | |
| **Whole job** | **114.0** | **138.9** | 66.8 | |
| Load | 22.6 | 18.8 | **54.0** | 25 |
| Of which reading, shuffling and building | 8.7, 2.5, 4.6 | 5.7, 2.1, 4.9 | 22.0, 19.1, 5.5 | |
| Of which planning | **2.9** | **2.5** | **2.0** | 1 |
| Supersteps | 81.7 | 76.1 | 6.9 | |
| A superstep: the median, and the worst, which is the first | 1.37, 4.9 | 1.33, 4.0 | | |
| Sent between machines in a mean superstep, MB for each machine | 115 | 115 | | |
| After the last superstep | **9.7** | **44.0** | **5.9** | 5 |
| Of which the final checkpoint, staging and publishing | 4.2, 2.3, 3.1 | 38.1, 2.5, 3.2 | none, 2.4, 3.4 | |
| First complete checkpoint | 75 | **never** | | |
| Largest worker, GiB | 1.19 | 1.17 | | |

At `cfb7f4f`, an earlier trial on such machines took 227 s with one worker of 8 threads on each, `--max-store-transfers 200` and a failure timeout of 30 s. Its superstep took 3.7 s, and a machine sent 454 MB in it.

- **The default was then 32 writers, which saved too slowly.** The job waited 38 s for a final checkpoint in vain. The bound now [follows the store's speed](store-writers.md), and reached 399 in the runs above.
- **Rows in no order cost 30 to 35 s more.** Every edge then crosses the network once, and the files are about twice as large.
- **A late superstep takes about 1.0 s, of which the mean worker computes for 0.3 and the slowest for 0.65.** The rest is the exchange and waiting for that slowest one. Early supersteps take about 2 s, because values change more and the graph is being saved.

## Several workers on each machine

This section predates [compression](../docs/compression.md) and the faster edge loop.

These runs used virtual machines of 8 cores and 32 GiB, with TLS and otherwise default settings. Each machine also held a share of the store.
The graphs are copies of `web24` as Parquet, with about 86 million edges for each core, and no worker was killed.
[The records](../bench/results/scale/machines-of-8-cores) and [the commands](../bench/machines/README.md) are kept.

**On 25 machines**, 200 one-thread workers ran 50 iterations of PageRank on 17.1 billion edges three times, at `127786d`. No worker was evicted.

| Job | Total | Load | Median superstep | Worst superstep |
|---|--:|--:|--:|--:|
| First | 121.8 | 12.7 | 1.99 | 2.33 |
| Second | 128.3 | 13.1 | 2.04 | 3.65 |
| Third | 130.2 | 12.9 | 2.07 | 3.35 |

Six more jobs on slightly earlier code took 117 to 137 s, also with no eviction. Their worst superstep took 2.6 times its job's median.
The busiest worker computes for about 0.7 s of a superstep, and a machine sends 340 MB in it, so the network still takes most of the time.

**On 8 machines**, with 5.6 billion edges, workers of one thread do as well as one worker for each machine. The jobs had 12 or 20 iterations.

| | Median superstep of each job | Sent between machines in an iteration, GB | Evictions |
|---|---|--:|--:|
| 64 workers of one thread, `0fbdf4c` | 1.49, 1.71, 1.67 | 2.03 | 0 |
| 8 workers of 8 threads, `0fbdf4c` | 1.72, 1.89, 2.33, 1.82 | 2.03 | 0 |
| 64 workers of one thread, `cfb7f4f` | 2.59 | not counted | 5 |

**With one machine limited to 300 Mbit/s** in the middle of a job on 25, its 8 workers and no others were evicted after 17 s. No checkpoint was
complete yet, and that machine's share of the store was as slow as its workers, so the job went back to superstep 0 and had not ended when it was cancelled at 300 s.

**On 16 machines of one core**, the new links cost a little. [Three alternating rounds](../bench/results/scale/dense-16-links) of the dense job without faults took 83.7, 80.3 and 83.1 s at
`8fb3712`, against 82.1, 80.3 and 82.2 s at `cfb7f4f`. The median superstep was 4% longer. These machines and their store were slower than those below.

## Dense

### With copies on peers

PageRank of 1,070,400,308 edges on 16 one-core machines, with TLS and default settings, and a store of five machines. Jobs without and with the three losses took turns.
Two sets of machines were used, and the first had a slower and less steady store. [The records](../bench/results/scale/dense-16-replicas) are of the second set; those of the first were not copied in time.

| | First set, `5bc4f8e` | Second set, `4e433fa` |
|---|--:|--:|
| Without faults | 39.6, 44.2, 45.5 | 27.6, 24.6, 26.3 |
| **With the three losses** | **59.9, 61.3, 54.5** | **36.3, 35.6, 36.4** |
| The aim: 1.2 times the median without faults, and 3 s | 56.0 | 34.6 |
| Recovery | 5.0, 5.7, 5.1 | 3.5, 3.5, 3.6 |

**The aim is missed**, by 1 to 2 s on the second set, and by up to 5 s on the first. The losses make the job 1.38 times as long on the second set, against 1.48 before copies on peers. Of the 10 s that they add, 2 s are loading and 3.5 s are recovery.
The rest are the 7 to 14 supersteps that are redone, more checkpoints, and the survivors' larger shares.

**One slow worker.** On the second set, 200 iterations took 47.0, 48.0 and 46.9 s. Afterwards a busy loop shared one worker's core, and they took 54.9, 57.0 and 56.3 s. That is 1.17 to 1.21 times the median, against an aim of 1.2.
Each job moved partitions once, at supersteps 62, 16 and 29. About 2.5 s of the difference is loading, in which a slow worker is not relieved.

### With compression

PageRank of 1,071,785,436 edges on 16 one-core machines, with TLS and default settings, and without faults. The two commits took turns three times.
The store had five machines. [The records](../bench/results/scale/dense-16-compressed) have every run.

| | `a4f10cc` | `cfb7f4f` |
|---|--:|--:|
| **Whole job** | **38.9, 37.0, 38.0** | **65.7, 62.2, 64.8** |
| Load | 13.3, 12.6, 12.6 | 14.8, 13.8, 14.3 |
| Supersteps | 23.1, 22.0, 22.9 | 47.5, 45.5, 46.4 |
| After the last superstep | 2.5, 2.5, 2.5 | 3.4, 2.9, 4.1 |
| Memory of all workers, GiB | 11.2, 11.2, 11.1 | 10.0, 9.0, 10.0 |

The job takes 0.59 of the time, where the aim was 0.7. The tables below are of older commits on other hosts.

### On 16 workers, with TLS

PageRank of 1,072,401,564 edges, as Parquet, with direct exchange and a failure timeout of 5 s. Four clusters took turns on the same 16
machines, in three rounds of rotating order. Their store had 8 machines. These workers were quicker than those [below](#on-4-to-64-workers-before-tls), where
`b175556` took 68.2 s, so compare only within a table. Phases are medians of the runs without faults.

| | `cbff3ff` | `cbff3ff`, `--tls never` | `b175556`, before TLS | `d119af3`, the baseline |
|---|--:|--:|--:|--:|
| Load | 7.5 | 7.2 | 7.3 | 10.7 |
| 51 supersteps, with saving behind them | 29.7 | 26.8 | 27.2 | 30.3 |
| Write | 1.8 | 2.0 | 1.8 | 1.7 |
| **Without faults**, by round, the median in bold | **39.3**, 36.9, 42.4 | 35.5, **36.4**, 37.7 | 36.2, **36.2**, 36.7 | **42.7**, 40.7, 45.3 |
| **Main job**, likewise | **58.0**, 54.5, 61.4 | 56.1, 50.8, **54.5** | 56.4, **60.8**, 62.1 | 69.5, 62.5, **68.1** |
| Its aim: 1.5 times, and a timeout | 63.9 | 59.5 | 59.4 | 69.0 |
| Supersteps redone | 6, 5, 7 | 6, 5, 4 | 5, 14, 9 | 13, 10, 12 |
| Largest worker, MiB: without faults, with | 675, 769 | 649, 768 | 662, 799 | 694, 836 |

**TLS costs 8% of the job**, 11% of its supersteps and 6% of the main job; in single rounds it was 2 to 13% of the job. A worker's one core
encrypts 30 MB and decrypts as much in each superstep. Without TLS the job is as quick as at `b175556`, and with it 8% quicker than
the baseline, or 15% with the three losses. The median superstep with TLS took 580 ms: 1.23 times the slowest computing (215) and a bare exchange (256).

The links were encrypted. In a further job, none of 601 packets from one worker's wire had the repeated bytes of plain numbers,
and together they did not compress. With `--tls never`, 314 of 542 had them.

[The records](../bench/results/scale/dense-16-alternating) have every run. With [the fleet started](../bench/machines/README.md#comparing-commits), this repeats a column's jobs:

```sh
bench/machines/drive @fleet --series a --workers 16 --input s3://graphs/web24x4 dense
```

### On 4 to 64 workers, before TLS

`bench/machines/drive` repeats these as above, with each column's workers and graph. The graphs are 1, 4 and 17 [copies](generated-input.md) of `web24`, as Parquet. Exchange is direct,
and the failure timeout 5 s. The runs on 4 and 16 workers are of commit `b175556`, and shared the store with
each other; those on 64 are of `43d090d`.

| Workers | 4 | 16 | 64 |
|---|--:|--:|--:|
| Edges | 268,100,391 | 1,072,401,564 | 4,557,706,647 |
| Read the input | 5.5 | 4.8 | 19.0 |
| Link, survey, shuffle, build and plan | 5.0 | 8.0 | 11.9 |
| 51 supersteps, with saving behind them | 31.0 | 52.6 | 69.8 |
| Last checkpoint, parts, publishing | 1.7 | 2.7 | 8.0 |
| **Without faults** (one run) | **43.2** | **68.2** | **108.7** |
| **Main job**, three runs | 79.9, 80.7, **100.0** | 78.2, 90.2, **94.7** | 134.0, 136.6, **138.5** |
| Its aim: 1.5 times, and a timeout | none | 107.3 | 168.1 |
| Supersteps redone | 4, 4, 10 | 3, 3, 3 | 9, 8, 9 |
| Largest worker, MiB: without faults, with | 631, 2,014 | 660, 762 | 643, 786 |

On 4 workers the main job ends on a single one. On 64, reading is limited by the store. Three iterations of
`checksum` on 64 were exact against a reference that streams the edges.

| One superstep | 4 | 16 | 64 | 64, relayed |
|---|--:|--:|--:|--:|
| Sent by a worker, MB | 17.4 | 30.3 | 43.6 | 64.5 |
| Computing, ms: fastest and slowest worker | 150, 292 | 127, 455 | 229, 424 | 179, 504 |
| Bare exchange of those bytes, ms | 158 | 316 | 465 | about 660 |
| Superstep, ms | 601 | 1,019 | 1,360 | 1,650 |
| Over the slowest computing and the exchange (aim 1.3) | **1.33** | **1.32** | **1.53** | **1.42** |

**That aim is missed**, narrowly on 4 and 16. On 64 the slowest machines were 90% busy while the fastest idled
for 60% of the time, and the host took up to 27% of a core, which counts as neither computing nor exchange.
Those shares were read from `vmstat` during the run, and are not in the records.
Saving the graph adds 6% to the mean superstep. [The journal](relays.md) has what was tried.

## Wide

1,000 machines: 974 workers, the store's 24, a coordinator of two cores, and one that submits and verifies. The
graph is `web24`, 268 million edges, as 4.5 GB of text. Exchange is relayed, and the commit `a2756b5`. The failure
timeout is 10 s, twice the default, because an idle link between so many of these machines can take seconds to wake.
With [the fleet started](../bench/machines/README.md), this repeats all of them:

```sh
bench/machines/drive @fleet --series b --workers 974 --input s3://graphs/web24 wide
```

| One superstep, ms | Measured | Against | Ratio | Aim |
|---|--:|---|--:|--:|
| Empty, mean of 301 | 54 | a bare barrier: 59 before, 45 after | 0.9 to 1.2 | 2 |
| PageRank, 0.48 MB sent a worker | 92 | 5.5 of computing, and 93 for a bare 0.53 MB | 0.9 | 1.5 |

A bare exchange has a frame for each of the 973 peers, and a combined superstep only one for each link, which flatters
the second ratio. Against the bare barrier alone, that superstep takes 1.6 to 2.1 times as long.

| Job | Total | Load | Compute | Recovery | Write | Redone | Workers left |
|---|--:|--:|--:|--:|--:|--:|--:|
| PageRank without faults | 16.5 | 5.5 | 4.5 | | 6.4 | | 974 |
| Main job | 29.3 | 5.7 | 15.5 | 2.5 | 5.7 | 27 | 971 |
| Main job, the worst | **29.8** | 6.7 | 15.0 | 2.2 | 5.8 | 27 | 971 |
| Main job | 27.3 | 6.0 | 15.5 | 2.0 | 3.7 | 28 | 971 |
| PageRank, ten killed within 0.7 s | 17.5 | 4.8 | 4.5 | 2.8 | 5.3 | 26 | 964 |
| `checksum`, 522 iterations, one paused for 30 s | 61.8 | 4.6 | 50.9 | 1.2 | 5.1 | 29 | 973 |
| `wcc`, as plain label passing | 10.1 | 5.4 | 0.4 | | 4.3 | | 974 |

A frozen worker's silence counts as compute. The sleeper woke at superstep 241, and the answer was exact. The ten cost
two attempts. Without faults, reading took 3.8 s of the load and publishing 974 parts 4.6 s of the write, so the store
is half of this job. Saving the graph and a first checkpoint takes about 4 s, longer than 25 such supersteps, so each of
those losses went back to superstep 0.

| Load | |
|---|---|
| A worker's connections to peers | 60 to 62; for a moment 85 after the ten losses. Four times the square root is 125 |
| The coordinator | 0.3 to 0.5 of a core, 0.8 at the peak, with our watchers' requests; from 66 MiB in the first job to 136 in the last |
| Writers during a checkpoint | 32 at once, the default limit; up to 130 machines within a tenth of a second |
| Bytes during a checkpoint | 273 MB in 1 to 2.5 s; 265 MB/s at the peak, and 460 while the graph was saved |
| Writers of the output | not limited: up to 834 within a tenth of a second |

On 256 workers the same PageRank took 10.5 s relayed and 21.6 s direct (`db352f3`, the steps `relayed,direct`). [The journal](relays.md) has more sizes.

## Roads

`generated:road?side=30000` has 893,005,661 vertices and 2,542,340,914 edges; the source is at its centre.

### With copies on peers

`sssp` ran at `5bc4f8e` on 64 workers, on 8 machines of 8 cores that also held the store, with TLS and default settings. Each column is one run, and both
answers met [the conditions of shortest paths](../docs/paths.md#checking-an-output). The workers make the edges as they load. [The record](../bench/results/scale/roads-64.json) is kept.

| | Without faults | A worker killed halfway |
|---|--:|--:|
| Load | 40.1 | 39.2 |
| Compute | 20.5 | 24.3 |
| Recovery | | 4.0 |
| Write | 5.9 | 5.7 |
| **Total** | **66.6** | **73.2** |
| Last superstep | 158 | 181 |

The kill came at superstep 76, and the job **resumed from superstep 64**, from the copies on its peers. An earlier commit copied all of the state in each checkpoint, so it took them rarely, and went
back from superstep 79 to 1. [Copying only the differences](incremental-checkpoints.md) changed that. We did not measure what the checkpoints cost the run without faults.

### On 48 machines of one core, before copies on peers

The same graph ran on 48
workers, with a store of 12 machines and Parquet as output. The workers make the edges as they load, so **no time for
reading files is included**. Each column is one run. The third has `&ids=scrambled` and the source 147182614.

```sh
bench/machines/drive @fleet --series c --workers 48 --input 'generated:road?side=30000' --source 450015000 --step-limit 900 roads
```

| | `sssp` | `sssp`, a worker killed | `sssp`, scrambled ids | `wcc` |
|---|--:|--:|--:|--:|
| Commit | `87fa404` | `6d7dce1` | `6d7dce1` | `87fa404` |
| Load | 25.3 | 26.2 | 105.9 | 8.9 |
| Compute | 13.2 | 32.9 | 24.5 | 42.8 |
| Recovery | | 4.9 | | |
| Write | 20.1 | 13.3 | 17.2 | 8.8 |
| **Total** | **58.6** | **77.3** | **147.5** | **60.5** |
| **Last superstep** | **129** | **435** | **307** | **36** |
| Messages for each edge | 1.49 | 1.75 | 2.02 | 31.9 |
| Memory of all workers, GiB | 106 | 106 | 108 | 83 |
| Largest worker, MiB | 2,274 | 2,394 | 2,336 | 1,789 |
| Verifying, on one machine of 8 cores | 69 | 64 | 189 | 78 |

The distances met [the conditions of shortest paths](../docs/paths.md#checking-an-output), and the components matched the reference.
Checking the scrambled run took 9.1 GiB. `sssp` needs 128 bytes a vertex. With scrambled ids, finding regions is 83 s of the load.

**The kill** came at superstep 58, when messages had crossed half of the edges. The graph takes 36 GB to save, which is
longer than all the supersteps take, so there was no checkpoint yet and 47 workers began again from superstep 0. For the same reason
the first run waited 7.7 s of its write for a last checkpoint, and went on without it.

**The first try at that run failed**, on `87fa404`. After the recovery the limit's stride shrank until a superstep carried about three
messages, and we cancelled the job at superstep 6,831. `6d7dce1` is the fix, and [the record](../bench/results/scale/roads-48.json)
keeps the failure. The run without faults was not repeated after it, so we cannot say how much of the rise
from 129 to 435 supersteps is due to the loss, and how much to the fix.

## Faults

[Another page](runs-under-faults.md) lists the faults dealt to 16 machines, and the power cuts. On one machine, 1,000
worker processes ran the main job on `web24`, with text as output, in 24 s (`717cc91`,
`bench/main-job --workers 1000 --faults wide -- --output-format tsv`). The simulator runs [2,000 workers](control-at-scale.md).
