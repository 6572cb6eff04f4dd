# Replicas on peers

## The problem

A job could go back only to a checkpoint in the store, and a checkpoint was complete only once the whole graph was there too. At full size
the first took 122 s, so earlier losses started the job over, and the last was awaited for 38 s in vain. With `--store-bandwidth 20MiB`,
the 822 MB of a web graph of scale 24 take 39 s to save, in a job of 7 s.

## The design

[The architecture](../docs/architecture.md#checkpoints-on-workers) describes it. These were the choices.

- **The members decide, and not the coordinator.** They exchange inventories at the start of an attempt, and one pure function says where to resume
  and who sends what. The coordinator therefore need not know which copies exist, a checkpoint completes without it, and a move needs nothing more.
  In exchange it learns where an attempt resumes only from the members, so `supersteps_redone` rises when they say so.
- **Copying blocks the supersteps.** It is a round of the attempt's own mesh, so it has that mesh's flow control, fencing and relays. Copying in the background
  would need a second stream on each link, and would gain little where the network is the limit. It was not tried.
- **Holders take runs of a worker's partitions in turn.** That is now so only for copies of the graph, since [all of a worker's states have one holder](bugs/most-pairs-of-losses-took-both-copies.md). Rendezvous hashing would keep holders from one attempt to the next, but would give some
  survivors three or four of the 16 lost partitions and others none. A copy that is not at the new owner costs only its transfer.
- **Copies lie in memory where there is plenty, and otherwise on scratch.** Scratch alone would be simpler, but its writes would queue behind the spools'
  dirty pages. That is reasoned and was not measured.
- **The graph is copied only if a loss would otherwise cost four times the copy.** At full size a copy is 2.5 GB a machine at about 200 MB/s, which is more than
  a rebuild from spools. A renumbered graph with a slow store is the case that pays. On one machine with a 20 MiB/s store the main job's peak rose from 3.6 to 4.6 GiB.
- **An upload that is interrupted is dropped, unless that has happened twice in a row.** Only then does a checkpoint get a file for each partition, and do holders
  keep its copies until it is in the store. Doing so always would make 12,800 files a checkpoint on 800 workers.

## What was measured

PageRank for 50 iterations on `lockstep generate web --scale 24` (268 million edges), with 16 workers on a quiet machine of 32 cores, by `bench/main-job`.
Each figure is of six trials, and every answer was verified. The new build is `9c1f758`, which also notices a frozen worker sooner and has
[light checkpoints](light-checkpoints.md), but not yet incremental ones. The old one's losses are from twelve trials of an earlier sitting, in which it took 6.1 s without faults.

| Seconds: median (least to most) | Before | With replicas | Supersteps redone |
|---|---|---|---|
| No faults | 6.87 (6.13 to 7.44) | 6.75 (6.34 to 7.25) | |
| Three losses | 12.85 (12.29 to 13.43) | 9.40 (8.77 to 10.31) | 1 to 6 |
| A kill at superstep 30, and a store of 20 MiB/s | not measured | 7.65 (7.45 to 8.07) | 0 to 3 |

A checkpoint took 33 to 65 ms, a superstep about 95 ms, and checkpoints came at most 8 supersteps apart. The recovery from the kill took 0.25 s.

On `generate road --scale 24`, with the same workers, a store of 20 MiB/s and incremental checkpoints, one worker was killed halfway. These are two runs each on a busy machine
(a load of 50 to 110), so only the supersteps and the order of the times mean much. All four answers were verified.

| | Killed at superstep | Redone | Recovery | Total | Total without the kill |
|---|---|---|---|---|---|
| `sssp` | 55, 48 | 14, 16 | 0.4, 0.9 s | 2.0, 5.8 s | 1.3, 3.3 s |
| `wcc` | 15, 15 | 7, 5 | 0.5, 0.8 s | 9.4, 10.2 s | 7.7, 7.8 s |

## What went wrong on the way

- **The first budget was 5% of the time, and none after a failure.** A checkpoint cost twice the 20 ms that had been guessed, so on a busy machine they came 7 to 18
  supersteps apart, and the kill at 30 redid 9. On 8 real machines a checkpoint cost 1.3 to 1.8 s, and a job that had lost a worker while loading took nine of them:
  Young's rule overrates a young job's failures. The budget is now 8%, and 2% more for each failure. The store's checkpoints are copied too, so their
  pacer counts the copy, and keeps its own budget for as long as the peers have a checkpoint.
- **The cost of copying the graph was first scaled from a checkpoint's.** A first checkpoint is nearly empty, so its time is latency, and a graph that copies in 0.1 to 0.2 s was
  put at 0.5 to 68 s. The time of the shuffle now caps the estimate.
- **The upload first began after the copy.** On slow links the store's checkpoint then waited for the peers', and two tests that hold the links nearly shut timed out.
  The members now settle on the upload in a round of its own, before they copy.
- **Checkpoints on the peers first ignored `--checkpoint-every`.** The option now governs both kinds, and the peers take one at each multiple.
- **A state that an earlier attempt had adopted was not verified again.** The simulator damaged one between two attempts, and the next attempt broke down
  instead of falling back. Every attempt now verifies all that it has adopted before the inventories are exchanged.

## What is still open

- A checkpoint that takes as long as half of the job's supersteps is seldom taken. On 900 million vertices of roads it cost 3.7 s against supersteps of 43 ms,
  and a kill at superstep 79 went back to superstep 1. That was before checkpoints were incremental.
- An owner and its holder that are lost together take both copies. [Each owner now has one holder](bugs/most-pairs-of-losses-took-both-copies.md) for its states. A second would double the cost.
- An attempt that resumes from the peers while the store has nothing takes a new checkpoint for the store at once, and copies it, although it could upload the one that it resumed from.

## At full size

On 800 workers (`925d82a`), a checkpoint on the peers stopped the job for 2.4 to 3.1 s, in which a worker sent 32 to 38 MB of its 43 MB of state. The three runs redid 2, 2 and 4 supersteps.
[The page on scale](runs-on-separate-machines.md#full-size) has the rest. Two things there should be improved next:

- The store's only checkpoint was of superstep 1. It waits behind the graph for about 40 s, and its cost then put the second one off beyond the job's end. Uploading the newest checkpoint that the
  peers have, as soon as the graph is saved, would need no further stop.
- The first checkpoint costs only 0.5 s, because all ranks are still equal. The schedule trusts that figure, and took two dear ones at supersteps 4 and 8.
