# Hashed ids at the size of Lean, and on one machine

This continues [moving before numbering](move-then-number.md). The question was what would break or crawl in [the Lean job](lean.md) with hashed ids, which can be run only once.

## The rehearsal

Eight workers, named as eight machines, ranked 267M links of `web` in fetch order. Each had 3.3 bytes an edge of memory besides its fixed needs, and 22 of scratch, as a Lean worker has. One was lost while communities were sought and two
after superstep 35, and empty ones took their places. The job ended, and the worst rank was off by 6.1e-11. A second load had 1,024 homes, so that a pair of them shared 256 edges, as at full size.
The host had a load average of 100 to 160 on 32 cores, so only counts and processor times say anything.

| Found | Evidence | Change |
|---|---|---|
| After a late loss, each pass of the next attempt read the evicted splits from the input | A smaller job read its input 4.2 times | A member that has begun to renumber forgets its evicted spools, and all share the work of spooling those again |
| Freeing a page on scratch punches a hole, and pages had 64 KiB at most | With pages of 93 KiB, numbering the sections took 7.6 s both in an optimised build and in a slow one, for 2,600 holes | Pages have up to 384 KiB, and a small one grows in place. That should take Lean from 400,000 holes to 70,000 |
| Each page was copied in case scratch was full | | The pager takes the items only if it succeeds |
| The disk was idle while a home was worked on | | The next home's pages are read ahead |
| The bar stood still in six steps, and gave the stage a fifth where it takes two thirds | | It moves with each home, from 0.35 to 0.7 |
| The test for communities had little slack, and failing it costs Lean two hours | Copies of `web` scored 149 and 169 of 1,024, against a limit of 102 | The limit is 64 |
| Generated files in fetch order took 14.5 bytes an edge | Deltas between hashes have 64 bits | Sources go into a dictionary, which gives 8.7. A `generated:` URL can be read in fetch order too |

The second to fourth changes were not timed apart. **On 16 separate workers with Lean's load, they gained nothing up to the end of the first sweep:** that took 617 s, and 605 s before, though in URL order. The later steps, which free the most
pages, were not compared. The cores were full and the disks nearly idle. Sampling took 253 s, subscribing 144 and enrolling 96, which is four to seven times as long for each edge as here. Those workers have 16,384 homes too, so a pair shares only 64 edges and
a batch has about 35 links.

- **Scratch** peaked at 18 to 19 bytes an edge with the spools, which give way if they must.
- **A plan takes 40 bytes a vertex,** of which 8 are the names. So 56 Lean workers just hold the graph and 48 do not, and the job pauses until the lost machines have successors.
- **With 256 edges for each pair of homes** the profile is as flat as with 16,000, though 1,024 bins still fit the cache and 16,384 do not. The whole load took 515 ns an edge, of which the kernel had 42%.

## Many homes

On those 16 workers, moving the edges took over 600 s, of which the allocator had a quarter. A member went through its splits in one lot for each of its homes, and each lot set up a bin and a list of labels for every home.

The probes are ignored tests in `5b496f16`. *Whole* renumbers 268M links of a made-up crawl on two members of one thread, with 2,048 homes and so 64 edges a pair. *Wide* times one sender of 67M links to 16,384 homes. Pages stay in memory.
The figures are processor nanoseconds an edge in a release build, as medians of three runs. All versions ran side by side, and runs of one version differed by up to 1.7 times. Each row includes those above it.

| Change | Whole: sample | Move | Wide: sample | Move |
|---|--:|--:|--:|--:|
| Before, at `83b81252` | 47 | 57 | 32 | 35 |
| A lot has 2,048 edges for each home (`389e67ca`) | 35 | 40 | 27 | 44 |
| Runs wait in one array, and are sorted by home (`ebc37eab`) | 27 | 30 | 23 | 31 |
| A chunk's labels and sections are looked up together (`53596fd6`) | 26 | 25 | 24 | 23 |
| A chunk's targets pass the filter together (`ed9b7275`) | 25 | 23 | 21 | 22 |
| Before, with only 256 homes | 22 | 26 | | |

The third and fourth changes were timed on top of some of those that failed, below. Run one at a time, **sampling fell from 32 to 18 and moving from 51 to 21, but the whole search only from 263 to 215.** The ranges were 29 to 34 and 17 to 20,
44 to 55 and 12 to 23, and 237 to 288 and 189 to 225. That version lacked the scan that is described next. The peak of memory stayed within 1%, and the ids are the same, which a test now checks against recorded digests.
One lot for each thread would hold the labels of all of a member's runs at once, which is 200 MB in Lean. Its 32 lots hold 6 MB each. The waiting runs take 46 MB a thread with 16,384 homes, where the bins took about 16 in sampling and asked for 63 in the move.

A third probe has homes of Lean's shape, with 50,000 voters and 16,384 lists of 35 links. The least of nine runs counts. Subscribing took 19 ms a home, and 15.5 once a scan found the end of each list (`d0983134`). Enrolling takes 13 ms and a vote 7.

**These failed,** and were taken back.

| Change | Before | After |
|---|--:|--:|
| Neighbouring homes share the lock of their inboxes (`f87277a2`) | 127 ns a batch | 108, which saves 0.3 s of a step |
| An inbox starts with 4 KiB (`b3970319`) | 113 ns a batch | 114 |
| Short subscriptions are looked up together (`572f23b2`) | 13.4 ms to enrol | 13.3 |
| A column is unpacked without a padded copy (`0dc38b99`) | 13.3 ms to enrol | 12.8 |

**The pairs do not explain most of the real times.** By the third probe, a Lean worker's 1,024 homes would subscribe in 19 s, enrol in 14 and sweep in 7, without receiving. They took 144, 96 and 37 s at best, and the old move took over ten times as long
as here. The probes have no scratch, no limit on memory, no trimming of the heap and only one link, and their cores may be faster. The next step is to run the third probe on one of those workers, which tells the cores from the rest.
Sweeps still send a batch for each pair, and take about 50 ns an edge with 2,048 homes against 29 with 256. Homes that have the same turn could be merged without changing an id, but their tables would then outgrow the cache.

## Workers that join

Both findings are from reading the code, and the times are estimates.

- **Joiners get no spools,** since a split stays with whoever has spooled it. That slows the passes over the spools by a seventh, but not the steps by home. Survivors could leave their surplus out of the inventory, as they do evicted spools, and
  `splits_for` could favour those who have least. That is little code, but a joiner would read a whole share in about 190 s while the others wait. It would save an eighth of the passes, which was about 120 s before the changes above. So it does not pay.
- **A join restarts the load** if the coordinator expects a gain (`moves/loading.rs`). Joining without that is as hard as going on after a loss, below. It would be easy to refuse the restart once the renumbering has begun, but the survivors would then
  do all of the load, and partitions would move afterwards. Nothing was measured that shows this to be better.

## A loss began the stage again

That was so until [the labels were kept](a-loss-while-renumbering.md), and what follows is the reasoning of that time.
Only the spools outlast it. Before the last sweep no label is final, and each survivor's lists and ballots refer by position to the lost homes' lists. To go on, the members would have to:

1. Replay all spools once more, and send only the runs of the lost homes. The splits that were read again would ask for their labels anew.
2. Subscribe again between the lost homes and all others, which changes no survivor's ballot, since a list's order follows from the graph.
3. Have every label after each turn so far. The ids must not depend on losses, because a rebuild after a checkpoint has to find them again. So the lost homes would vote again against a log of the survivors' news, which takes 3 bytes an edge.

That saves at most three quarters of what the interrupted attempt had done. It was not built. Saving the final labels would be much simpler, at 3 bytes a page, but helps only in the last two fifths of the stage.

## One machine

These are processor seconds, with the kernel's, for `web24` from Parquet on 8 workers of one thread. The load and the supersteps were told apart in one profile each.

| Hashed ids in fetch order | Load | A superstep |
|---|--:|--:|
| With communities | 118 | 0.74 |
| Without | 55 | 1.21 |

The search pays from about 130 supersteps on, where [the earlier rule](communities.md#when-to-try) began at 40 for this graph. That rested on about 45, measured on a quiet host with ids of 24 bits in the order of their URLs.
**One machine now needs 60 supersteps for a graph of any size,** as small graphs did. That lies between the two measurements, and a quiet host may show that it should be higher.

The main job then took 126 and 127 s with hashed ids, in turns with 59 and 51 for ordered ones. **That is 2.1 and 2.5 times, and misses the aim of 1.8.** With communities it took 167 s beside 51, or 3.3 times.

**What stands in the way of 1.8.** Without communities a superstep alone takes twice as long as with ordered ids. With them the load may take 52 s, or 190 ns an edge, and takes 440. No function has more than 6% of that: the kernel has a quarter,
mostly for sockets and fresh pages, and copies and packing a sixth. Routing while reading would not help, since pages in fetch order cannot be routed before they have labels. What is left is to hand columns to the other workers of a machine
through shared memory, without packing them, and the prototype's 71 ns an edge is the limit of that.

## Bytes

A load still sends 17 bytes an edge from fetch order, and 31 from shuffled rows, against an aim of 30. A row could travel with its source's hash in place of the name, since the hash can be inverted and its home implies the first byte.
That needs 256 homes or more, and would save one byte. It was not built.
