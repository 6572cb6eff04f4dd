# Confined recovery, and why we keep replicas instead

**Problem.** A loss sent every worker back to the store's last checkpoint. With a slow store there was none, so the job started over.
We built two designs that do not wait for the store, and compared them: replicas on peers, and confined recovery from local logs
(Malewicz et al., 2010; Shen et al., 2014; Yan et al., 2016).

**Choice.** We keep replicas alone, although confined recovery was the faster of the two on PageRank with losses. Commit `f972dce` has its code and
tests. The last section gives the reasons.

## What was built

Each worker logged to scratch one value for each vertex that sent to its neighbours, with the hubs' messages, the addressed messages and the
counts. The log was pruned at the store's checkpoints. After a loss, survivors kept their values, and the job ran again from the store's
checkpoint: a partition that had already computed a superstep read it from its log, and messages went only to the partitions that were behind.
Each partition had its own position, so survivors could be stopped anywhere, and a second loss during a replay was no special case.
The replay used the ordinary plan and barrier. It therefore counted its messages as usual, and kept PageRank's bits when a spare took over.

## Measurements

[`bench/losses`](../bench/losses) ran 50 iterations of PageRank on 16 workers, each in a network namespace, with a failure timeout of 2 s.
`web24` here is `lockstep generate web --scale 24`. At 300 Mbit/s its superstep takes 0.27 s and is mostly network. The slow store has
`--store-bandwidth 20MiB`, and completes no checkpoint in time. The builds took turns three times, and every answer was verified.
Figures are medians, with the worst time in brackets. [The records](../bench/results/losses) have every run.

**On a quiet machine** of 32 cores, with replicas at `8780f41`. Scratch includes 1.3 GB of spools.

| | Design | Seconds | Processor, s | Network, GB | Peak scratch, GB |
|---|---|--:|--:|--:|--:|
| No faults | Replicas | 17.3 (17.8) | 92 | 5.8 | 1.3 |
| | Confined | 15.4 (15.9) | 88 | 5.1 | 2.1 |
| Three losses | Replicas | 24.9 (25.0) | 119 | 7.5 | 1.3 |
| | Confined | 19.0 (19.2) | 102 | 5.3 | 1.5 |
| No faults, slow store | Replicas | 16.3 (16.9) | 87 | 5.6 | 1.3 |
| | Confined | 15.8 (17.0) | 86 | 5.1 | 6.5 |
| Three losses, slow store | Replicas | 24.6 (25.6) | 113 | 7.3 | 1.6 |
| | Confined | 21.5 (22.2) | 113 | 5.9 | 6.7 |

A replayed superstep took 24 to 27 ms in the long replays, which is a tenth of an ordinary one.

**On a busy machine**, with a load average of 50 to 290, against the old rollback (`8c37d4c`) and a later schedule of replicas (`52ab389`).
The bytes are more reliable than the seconds.

| Seconds; network, GB | Rollback | Replicas | Confined |
|---|--:|--:|--:|
| No faults | 17.0 (17.3); 5.1 | 17.7 (19.1); 5.9 | 16.8 (19.7); 5.1 |
| Three losses | 24.2 (26.6); 5.9 | 28.1 (28.6); 7.2 | 24.4 (27.0); 5.3 |
| Three losses, slow store | 53.9 (59.2); 12.8 | 32.9 (33.7); 8.9 | 24.1 (24.3); 5.9 |

With a fast store, the old rollback beat replicas too. The store here is a folder that is reached without the limited links, which favours the rollback and confined recovery in all these tables.

**On `kron24`** at 1 Gbit/s, with a load average of 140 to 770, the times did not differ by more than their noise. Replicas (`8780f41`) and
confined recovery took 18.8 and 18.6 s without faults, 26.6 and 25.6 s with the losses, and 31.7 and 32.9 s with the slow store as well.
They sent 9.9 and 9.1 GB, 11.9 and 9.6 GB, and 11.9 and 10.8 GB.

**On 25 machines** of 8 cores, with 200 workers, 17.1 billion edges, TLS and the three losses, each design ran once. Replicas (`8b79891`) took
92.8 s and sent 206 GB during the supersteps. Confined recovery took 93.9 s and sent 124 GB. It had the older timeout of 5 s, which cost it about 4 s more,
and lacked the smaller checkpoints and quicker rebuilding that the other build had. A replayed superstep took about 0.1 s.

The replicas in all these runs predate the copying of differences, which makes their checkpoints smaller.

## At full size (an estimate)

This estimate took each of the 800 workers to have 4 partitions. A graph this large has a few dozen for each, so a replay would have more adopters and be quicker than we estimated.
A worker has 5.4 million vertices. A machine has 8 workers and about 22 GB of free disk, and a superstep takes 1.35 s.

| | Confined | Replicas |
|---|---|---|
| Without faults | About 15 ms a superstep for the log, or 1 s in all | Four rounds of copies at 1.3 to 1.8 s, as on 8 machines, or 5 to 7 s |
| With the three losses | 50 to 75 replayed supersteps at 0.1 to 0.15 s, or 5 to 11 s more | Nine rounds in all, or 12 to 16 s, and 3 to 10 supersteps redone, or 4 to 14 s |
| Disk | 265 to 345 MB a machine and superstep, or 200 to 255 MB/s without a pause | None while the copies fit in memory |

Noticing a loss, rebuilding its partitions and planning cost both the same. The log took 6.1 bytes a vertex on `web24`, and takes 8 if all vertices send.
With the spools, it fills the disk after 55 to 70 supersteps without a checkpoint in the store. A slower disk would slow every superstep.
The log's time comes from 5 workers with 3.4 million vertices each on a busy machine, where it added 3 to 17 ms to a superstep of 150 ms, and a replayed one took 80 ms.

This predicts a lead of 4 to 24 s for confined recovery in a job of about two minutes. The 3 s that remain on 25 machines, after the difference in timeouts, are just below that range.

## Why replicas

- **Confined recovery covers only strict supersteps with a combiner.** `sssp` settles and `wcc` makes requests, so both still rolled back to the store.
  Replicas treat state as bytes, and serve every program.
- **Moving partitions needs the transfers that replicas have.** The real choice was between replicas and both, and a second way to recover is too much to
  keep for the gain that real machines showed.
- **It needs a deterministic program.** Survivors have read what the lost partitions sent the first time. If a program draws random numbers, or branches on a
  sum whose order has changed, the answer mixes two runs. The counts catch that only if the number of messages differs. A rollback has no such condition.
- **Its cost grows while the store is slow.** Only the store's checkpoints prune the log, so the log and the replay grow with the job, in the very case that it was built for.

A mix would be the fastest: rare checkpoints on peers to prune the log, and a replay between them. It is worth building if links are slow and jobs are long and strict.
Until then, the figures say that copies should be rare while the store keeps up.

## What failed, and wrong guesses

- No checkpoint can be taken during a replay, because the partitions are at different supersteps. A job that lost a worker every 20 supersteps therefore never
  advanced, which an existing test found. The fix was to roll everything back after two interrupted replays.
- Believing that a lost worker had only four adopters, we expected a replayed superstep of 0.2 s or more on real machines. It took about 0.1 s.
