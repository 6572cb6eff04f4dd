# Checking that the partitions hold the edges that were read

**The problem.** Degrees come from the edges that were built. So a partition that lacked some would give a finished job whose messages add up and whose ranks sum to 1. No such bug has been seen, but taking splits over,
the shuffle's waves, guests and kept plans all rest on each edge arriving once. A review of the design found that nothing checked it.

## The checks

| When | What is compared | What it catches |
|---|---|---|
| The survey | A hash of the numbers of the splits that all members hold, with that of all splits | A split that nobody or two have read. The counts and the input's digest come from the same splits, so they cannot |
| Each plan | The edges that the partitions hold or have merged, with those that were read, less the repeats that were left out | A chunk or a wave that is lost or doubled, in any attempt |
| Each plan | The edges that the partitions hold, with those of the plan | A kept plan whose census no longer fits |
| Each restore | A digest of each partition's edges and weights, with the one in its snapshot | A rebuild or a move that differs |

A member that finds a difference drops its partitions, survey, spools, waves, plan and log, and reports a breakdown. The next attempt loads again and resumes from the same checkpoint. A difference that lasts fails the job, as other breakdowns do.

A prepared graph has no count of what was read, but its files have checksums. `wcc` builds no edges, so only its splits are checked. A graph that a program has changed has the digests, and no count.

## Options

- **A sum of a hash for each edge** would ignore the edges' order. But a partition's layout already depends only on which edges there are, so hashing its arrays does the same, at a few bytes an edge. It is taken wherever a partition is paged, and so covers copies and saved files too.
- **Starting the snapshot's hash chain with the digest** would have needed no field. A difference would then pass for a damaged checkpoint, and the job would give up the sound checkpoint and keep the wrong partition.
- **Giving the checkpoint up at a second difference** would keep a job going whose first build was the wrong one. It would also finish a job whose rebuilds are all wrong, so it was not built.

## Planted bugs

Each was switched on for one attempt of `checksum` on four workers, with a checkpoint at superstep 10. Before a second attempt, the saved graph was deleted and a worker killed at superstep 15. Every job was done and verified, and none redid more than those five supersteps.

| Bug | Attempt | What the workers said |
|---|--:|---|
| A split is left out of a member's share | 1 | The workers have not read each split of the input once |
| The shuffle passes over a split | 1 or 2 | 256253 edges were read, but the partitions were built of 251538 |
| The plan counts an edge too many | 1 or 2 | The partitions hold 256253 edges, but the plan has 256254 |
| The shuffle rotates the targets of one split | 2 | Partition 1 has other edges than it had at the checkpoint |

`all_members_refuse_partitions_with_an_edge_more_or_less_than_was_read`, the engine's tests in `other_edges`, and `a_member_that_has_forgotten_its_graph_loads_all_of_its_partitions_again` stay in the suite.

## The cost

These are seconds of `bench/main-job --workers 16 --seed 7` on 268 million links and an idle machine of 32 cores, in turns. Every rank was verified. The newer build also lacks [the sending of changes](changes.md).

| | `1a85a6ee` | With the checks | Ratio of the medians |
|---|---|---|--:|
| The load | 1.36, 1.48, 1.48, 1.51 | 1.40, 1.57, 1.56, 1.50 | 1.03 |
| The whole job | 4.80, 4.73, 4.72, 5.03 | 4.52, 4.66, 4.98, 4.87 | 1.00 |
| With three workers lost | 7.33, 7.30, 9.90, 7.96 | 7.48, 7.17, 7.53, 7.69 | 0.98 |

The load's 0.05 s are 1% of the job, and within the spread of the runs.
