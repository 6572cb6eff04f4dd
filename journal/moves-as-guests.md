# Moves keep the plans too

## The problem

[Kept plans](guests.md) served only a loss. If a member gave up part of its home tape, or one had no plan, all planned afresh, and so did every move for speed. With guests over 1/64 of
the graph all lists were sent again, so the second plan took 0.6 to 0.75 of the first. On 100 machines the plan after a third lost machine took 5.6 s from the last build.

## The options

| For a member that sheds | Verdict |
|---|---|
| Skip the tiles, and leave the mirrors | Not built. A mirror that only shed partitions reach would still be sent. That spares a slow link nothing, and it wakes a vertex that has no message whenever the guest is silent |
| Write its tape again | All wait for most of a first plan, on the slowest machine. Only a member that would have more guests than partitions at home does so |
| **Drop the tiles, and filter the stripes' maps** | One pass over the rows, about as long as the edge loop of one or two supersteps. The memory is freed. Partitions that return are guests |

| For a relay whose row has changed | Verdict |
|---|---|
| The row sends all lists again | This was the old way |
| The relay keeps its ids, merges, and sends the new ones | Not built. It takes a byte or two for each mirror, and decodes and codes them all |
| **The owner merges** | The relay plans the new runs alone, as if nothing stayed. The owner knows the vertices of both runs, and replies with one number for each new mirror. A run that loses mirrors names them by number. No id of a run that stays is touched |

So a run stays whenever its two ends and its route do, whatever happens to the rest of its row. A spare, a joiner or a member with an older plan is one that keeps no run, and needs no rule of its own.

**Rounds.** A kept plan knows the graph's size, so the offers carry that with the checks of the digest and the numbering. Uncombined guests need no round from relays to their rows. After one lost machine of 100,
the plan has seven rounds instead of ten, and the rebuild one fewer. Narrowing and widening add one each where they are needed. A first plan checks the digest last, so tapes are written while others still build.

**An adopter reads its own splits.** A split's place in a sorted input tells its partition only to within a few, and an adopter has one or two. In the emulation the shuffle after a loss took 0.40 s,
which is the time of all the lost edges on the links. Members now learn each split's main partition after the plan, and adopters claim theirs. We did not remove the shuffle: splits are as large as partitions and
are cut elsewhere, so an adopter would read about twice its share from the store, which is the slower of the two. Hubs need the shuffle anyway.

## Measurements

These are of PageRank on 133 million edges, with 16 one-thread workers that are labelled as 8 machines, on loopback. The host had a load of 200 to 300 on 32 cores, so times are rough. The versions took turns. These jobs
were stopped after the recovery, and not verified.

| The second plan, s | `923f5424` | Kept plans | `aba8ae34` |
|---|--:|--:|--:|
| A machine is killed, and an eighth of the graph become guests | 0.27, 0.78, 0.84 | 0.44, 0.44, 0.48 | 0.25, 0.35, 0.43 |
| The same, over that run's first plan | 0.90, 0.86, 0.84 | 0.72, 0.53, 0.41 | 0.61, 0.53, 0.47 |
| A machine joins, and all others shed | 0.68, 0.80, 0.90 | 0.66, 0.80, 0.94 | 0.63, 0.70, 0.78 |
| Processor time of all workers in user mode after a kill, in one profile each | | 1.38 s | 0.83 s |

- **The aim of 0.1 of a first plan is missed at this size, and cannot be met there.** The guests are an eighth of the edges, and have about a fifth of the mirrors. About 0.3 s of the 0.83 are the passes over what stays.
  Only processor time shows the gain clearly, since the rest is waiting for cores.
- **A joiner sets the pace of its move,** because it plans a whole share. The others' work fell by a third, from 3.3 to 2.0 s in all.
- **Nothing here was measured on separate machines.**

`bench/machines/emulate --steps one --megabits 320` ran once for each row, on 267 million edges, with a machine killed at superstep 25. The first had 4 copies of `web22`, and the second 16 of `web20` on a
busier host, so they compare only roughly. Neither had replay.

| The recovery, s | Read | Survey | Shuffle | Build | Plan | All |
|---|--:|--:|--:|--:|--:|--:|
| Kept plans | 0.73 | 0.04 | 0.40 | 0.09 | 0.70 | 2.21 |
| With merges, and adopters that read their own splits | 0.77 | 0.01 | 0.05 | 0.12 | 0.52 | 1.77 |

The read is at the limit of the store's link, which needs 0.63 s for the lost eighth.

## Copies of the graph on peers

They were made only for a graph that took four times as long to renumber as to shuffle. We killed a machine at superstep 40 of PageRank on 33 million edges with hashed ids, once for each figure.

| The recovery, s | With copies | Without |
|---|--:|--:|
| The store has no limit | 0.60 | 0.49 |
| It takes 1 MiB/s, and so lacks the graph | 0.60 | 4.19 |

Copies pay only for a loss that comes before the store has the graph, and then save one renumbering. They stopped every such job for a shuffle's time, and again after each loss. Such a graph is now saved at once,
behind the supersteps. `dd5fc42f` has the copies. A leaver's partitions still go to its peers.

## What is left

1. **Rounds.** On 100 machines an empty one takes 0.15 to 0.3 s. Narrowing could share the first round of the sinks' masks, and widening the second, whose hop across is empty. Shared memory takes two rounds that need not leave the machine.
2. **An owner rewrites all its receive maps,** even if it only drops and adds whole runs. It could leave the old pages alone.
3. **A joiner could write its tape before the others stop.**
4. **The first plan is bound by its slowest machine's processor.** On 100 machines it took 4.8 s of a mean core, over half of it in the kernel, and ended 10.8 s after the last build, with half of the last machine's time stolen.
   In a profile here, fresh pages took 45% of it, dividing the lanes 17%, and numbering 10%. Fewer rounds cannot change that. Smaller shares for slow machines, and memory that the build has already touched, can.
