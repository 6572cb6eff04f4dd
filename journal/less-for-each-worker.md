# Less for each worker to do

**The main job takes 0.67 to 0.82 of the time of `1a85a6ee` on 100 machines, and 0.78 on eight without faults. The aim of 0.7 is not shown.** The mean worker is busy for 0.63 as long in the supersteps. The rest is the tail.

## The questions

One host cannot answer these, since its fresh pages and packets are cheap, and its machines are all equally fast.

1. On eight machines: which functions, page faults and system calls take the cores' time in each phase, and what does each change gain in turns with `1a85a6ee`?
2. On eight machines: does a move in the supersteps gain anything, and what does it cost beside its price?
3. On 32 machines, which have trunks: where do the plan, the renumbering and a superstep wait that do not on eight?
4. On 100 machines: how long does the main job take with its three losses, in turns with `1a85a6ee`?
5. On 100 machines: what do the load and a frozen machine cost with hashed ids, now that the graph is coded over the peers?

The method and the limit of 36 s are those of [the earlier runs](where-the-time-goes.md). Times are in seconds. The last build that was timed lacks only the revert of `5fba9118` and a fix for Parquet files of up to 8 KiB.

## What was changed

A sampled profile of one of eight machines showed page faults for 40% of the build and half of the plan. In the supersteps, a quarter went on loopback TLS, which nobody had expected.
These pages have what each change gains by itself, mostly on one host: [shared memory](bugs/large-jobs-share-no-memory.md), [fresh pages](fresh-pages.md), [the coder and the relay](cheaper-supersteps.md),
[own stripes](own-stripes-at-the-barrier.md), [the replay's log](log-at-the-barrier.md), [checkpoints](checkpoint-roofline.md), [the plan](planning-at-width.md), [shuffles](wide-shuffles.md), [recovery](recovery-on-32-machines.md) and [the ending](the-ending-in-sequence.md).

## The main job on 100 machines

The jobs ran in the order of these rows, each with three machines lost, and every rank was verified. These hosts were slower than those on which 0.3.0 took 150 s. Some lacked AVX-512, and several lost half of their time to other tenants.

| Version | Whole job | Load | Supersteps, with moves | Recovery | Ending | The mean worker computes | Serves its links | Moves in the supersteps |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| New, before the fix to the joiners' price, on cold machines | 248 | 40 | 178 | 19 | 11 | 20.7 | 19.0 | [One of 47 s](bugs/a-joiner-stops-a-wide-job-for-47-seconds.md) |
| `1a85a6ee` | 260 | 45 | 169 | 28 | 18 | 27.1 | 34.8 | One of 25 s |
| **New** | **173** | 31 | 118 | 15 | 9 | 19.1 | 18.5 | None |
| `1a85a6ee` | 210 | 32 | 143 | 22 | 13 | 24.4 | 33.6 | One of 19 s |

So the last build ran once, and took 0.74 of the mean of its two neighbours. That is 4.8 times the limit. These are its phases, with the shares of all cores until 90% of the machines had finished.

| Phase | Begun | Half done | 90% | All | Engine | Kernel | Store | Sending | Stolen | Idle | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Read | 1.6 | 18.6 | 18.7 | 18.7 | 8% | 7% | 7% | 17% | 4% | 57% | The median machine had read after 11.6, and all end together |
| The first loss, and the shuffle | 19.4 | 23.5 | 23.8 | 24.1 | | | | | | | A fault |
| Build | 23.5 | 25.7 | 26.4 | 26.8 | 59% | 2% | 0% | 3% | 2% | 33% | Not traced |
| Plan | 25.3 | 32.3 | 32.3 | 32.3 | 30% | 5% | 1% | 5% | 1% | 58% | Each round waits for the slowest |
| Supersteps 0 to 25, and the frozen machine | 32.4 | | | 105.2 | | | | | | | Its attempt has no end in the logs |
| Recover, with 3 redone | 105.2 | 110.1 | 110.2 | 110.2 | | | | | | | Hosts that took over half |
| Supersteps 25 to 50 | 110.1 | 156.9 | 156.9 | 157.0 | 28% | 6% | 1% | 10% | 3% | 51% | See below |
| The loss while writing, with 6 redone | 157.0 | 166.5 | 166.5 | 166.5 | | | | | | | A fault |
| Write the parts | 166.5 | 169.1 | 169.2 | 170.0 | 10% | 6% | 24% | 13% | 4% | 43% | Its host took 35% |
| Publish, and clear up | 170.0 | | | 174 | | | | | | | The leader's requests |

A GET took 147 ms in the median and 1,038 in the slowest 1%, and a PUT 375 and 1,336.

### What stands in the way of twice the limit

1. **The tail.** Over all supersteps the median machine was busy for 41 s, the 90th for 54 and the last for 84. The mean worker was blocked for 75. The three that were most often last lost 16 to 30% to their hosts, and had no more work.
   Leaving out the four slowest would take those 84 to 72.
2. **Waits that no machine's work explains.** The supersteps took 34 s longer than the last machine was busy. That holds the first supersteps' bytes, which are 8 GB a machine in all, and the tunnels. We did not divide it further.
3. **Retransmission timeouts rose twentyfold,** from 286 and 265 in the baseline's supersteps to 6,093 and 5,968. The lasting connections of the checkpoints are the first suspect, since eight machines have neither those nor the rise. This is not traced.
4. **The plan still takes 5.5 s after the last build,** and reading waits 7 s for the store's slowest machines. Nothing is built while the input is read, which would now hide about 2 s.
5. **The processor time is still above the limit's.** A worker is busy for 0.75 s in a mean superstep on these hosts, where the limit counts 0.27.

## Eight machines

They ranked 5.6 billion links without faults. The versions took three turns, and every rank was verified.

| | Whole job | Load | Supersteps | Memory, GiB |
|---|--:|--:|--:|--:|
| New | 55.3, 50.4, 52.9 | 16.1, 12.9, 14.3 | 35.0, 33.9, 33.3 | 102, 103, 100 |
| New, with `--checkpoint-every 0` | 55.9, 44.8, 47.9 | 15.6, 13.6, 12.7 | 31.0, 28.8, 32.8 | 84, 77, 78 |
| `1a85a6ee` | 67.7, 66.8, 73.0 | 19.5, 15.0, 17.4 | 44.9, 48.5, 51.9 | 85, 84, 86 |
| `923f5424` | 65.9, 65.3, 69.9 | 16.0, 20.0, 19.9 | 45.3, 41.1, 45.0 | 72, 72, 72 |

- By the medians, the job takes 0.78 of the time of `1a85a6ee`, and 0.80 of that of `923f5424`, where the aim was 0.85.
- **Protection costs 1.13, 1.18 and 1.02, against an aim of 1.08.** The first job without it also made a move, whose time is left out of its supersteps. No coding is spread into the barriers' idle time.
- **The workers hold a fifth more memory.** That is probably the arenas, which are now used and count at both ends, and the pool. Both take only what the budget has to spare.
- With three of the eight machines lost, an earlier build took 109 s against 124. The six survivors then had no memory to spare by the budget, although they held 1.75 GiB of 3. So neither version replayed, and the new one gave its arenas up. Arenas now come before the log, which was not timed after a loss.
- Shortest paths among 893 million road junctions took 35 s in one verified run without a fault. Their shuffle took 0.07 s, where it had taken 27 on other hosts.

On one idle host of 32 cores, in three turns, `bench/main-job --workers 16 --seed 7` took 4.31, 4.42 and 4.48 s against 5.12, 4.53 and 4.76.
Nine programs of `bench/programs --separate --pin` computed for as long as before on three graphs, within the noise, but for `bfs` on the social graph, with 0.18 s against 0.15. They held up to 18% more memory. That was `0d48ba1a`.

## Hashed ids

| Machines | Fault | Whole job | Load | Renumbering | Shuffle | Build and coding | Recovery |
|--:|---|--:|--:|--:|--:|--:|--:|
| 8 | One frozen at superstep 25 | 181 | 104 | 74 | 3 | 14 | 10 |
| 8 | One killed after 29 s of the renumbering | 198 | 133 | 101 | 3 | 14 | |
| **100** | One frozen at superstep 25 | **482** | 321 | 230 | 34 | 31 | **19** |

Each ran once, and every rank was verified. The coding took 27 s on 100 machines, so it adds 6% to that job. The early loss repeated about 21 s of a renumbering that would have taken the seven survivors 85.
Of the 19 s of recovery, 11 passed before the leader logged the rollback, although the peers had the checkpoint. The same entry named a checkpoint in the store, so we suspect the leader's look at the saved files. Decoding took 2.3 s.

**The aim of 150 s for the load is missed, and the cause is one slow machine at a time.** We had suspected the links' credit, and that was a part of it. But on 32 machines, one whose host took 48% was idle for 10% of the renumbering, the next for 46% and the median one for 64%. Reading had not shown it.
So a machine that is busy for twice as long as the median one now leaves the renumbering. On 100 machines that took four out after 27 s. Then another host began to take 49%, and held the remaining 200 s up in the same way, since the rule acts only once.
It should judge the latest steps and not the whole stage, and act again, now that [a loss keeps the finished steps](a-loss-while-renumbering.md).

## Moves

- **A move for shares costs what it is priced at, and it can pay.** One of eight machines was three times as slow, first for its host and then for busy loops that we added. Its move was priced at 13.1 s and took 13.5.
  The supersteps took 69 s with that move. The first three had each lost 1.7 s, which suggests about 130 without it. So these moves stay, with their price. A recovery is cheaper since it has no stop and no slow giver.
- **A move for joiners was priced far too low,** [which is fixed](bugs/a-joiner-stops-a-wide-job-for-47-seconds.md).
- **On 32 machines, two were 1.6 to 2.0 times as slow in all supersteps of two jobs, and kept their shares.** Without them the last machine would have been busy for 74 and 69 s instead of 93 and 100. They had also been the slowest to build.
  Shares that follow the build would have cost about 4 s there. We did not build that, since on eight and on 100 machines the build foretold much less.
