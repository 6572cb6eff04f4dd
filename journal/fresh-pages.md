# One pool of pages, touched while the store is read

**Problem.** On 100 machines, the build and the plan each spent as long in the kernel as in the engine. A profile on eight showed why: page faults took 40% of the build, half of the plan and half of the first superstep.
Meanwhile the cores were idle for half of the reading.

| A byte of memory on these virtual machines | Nanoseconds |
|---|--:|
| Its first touch, if the host has taken its page back | 2.0 to 2.3 |
| The same in a huge page, which the host has nearly always taken back | 2.5 to 2.7 |
| Its first touch, if the host still backs its page | 0.65 to 1.1 |
| The same by `MADV_POPULATE_WRITE` | 0.3 to 1.0 |
| Filling it again | 0.05 |

**A wrong guess.** We thought that each stage returned its pages and faulted new ones in, and that reuse would be the gain. But three workers of 89 million edges took 625,000 faults for a peak of 2.7 GiB, which is about one touch for each page already.
Only jobs that shuffle, or that have several threads, touched much more than their peak. So for the main job the pages had to be touched at another time.

## Options

| Option | Verdict |
|---|---|
| Huge pages | Not built, by the table above. The host's fault is the dear one |
| Grow glibc's heap ahead, and never trim it | Not built. Only the first thread uses that heap, so the threads of links and a worker of several threads would not get its pages |
| mimalloc | [Rejected earlier](loading.md), since the budget cannot count what it keeps |
| A pool for arrays of 64 KiB and more, as the binary's allocator | Chosen. It serves all threads, and no stage needs to know of it |
| Move free pages under a new array with `mremap`, so that holes never cost a fault | Not built. It takes only 0.02 ns a byte, but each piece becomes a mapping of its own, and a process may have 65,530 |
| Touch pages from a thread of the lowest priority | Not built. It could be held up while it has the lock on the process's mappings. The readers do it, since the other three are waiting for the store |

## The rules

- The pool opens only if a member's share is sure to fit, and not for an interpreted program. It hands out half of the limit at most. So a tight job runs as before.
- It holds no more than a sixteenth beyond the most that was in use at once. Beyond that, it returns its smallest holes.
- Whatever finds memory short closes it for good, and it then returns every page that is freed. The monitor counts its idle pages as held, because small allocations cannot use them. A stage that is given its room counts them as free.
- After each split from a bucket, a reader touches what the partitions and the plan of the edges so far need, by the low estimate. That is 8 bytes an edge for the main job, whose peak is 10 on three workers and 17 on 800. A folder leaves the cores no idle time, so nothing is touched ahead there.
- An array that wants huge pages may now get small ones that are resident, so it asks the kernel to collapse them.

The first version left the pages at both ends of a returned hole resident, which a test that asks the kernel found.

## What it gains

On 32 machines of 8 workers, the main job ran once with each version. The version with the pool touched 9.6 bytes an edge. The hosts differ between runs, so the faults tell more than the times do.

| One machine's seconds of cores in page faults | Before | With the pool |
|---|--:|--:|
| Touching ahead, while it reads | | 5.2 |
| The shuffle, which was larger in the first run | 6.6 | Under 0.3 |
| The build | 6.1 | Under 0.1 |
| The plan | 15.2 | 2.7 |
| The first superstep | 9.6 | About 2 |
| **From the first build to the end of the plan, in seconds** | **12.9** | **8.2** |
| A worker's peak, in GB | 1.68 | 1.66 |

On eight machines, with the final estimate and beside other changes, the kernel's share of the cores fell from 44 to 7% in the build, and from 33 to 12% in the plan. The first superstep still took 8 s of faults there, against 7.

These are single runs on one busy machine, with four workers of two threads and one binary, whose pool was switched off and on. Nothing was touched ahead. Holes could then take an eighth.

| Job | Faults, in thousands | With the pool | Peak, MiB | With the pool |
|---|--:|--:|--:|--:|
| PageRank, hashed ids | 620 | 420 | 1,690 | 1,810 |
| PageRank, a power-law graph | 530 | 410 | 2,200 | 2,180 |
| PageRank, one worker of eight threads | 216 | 153 | 675 | 664 |
| `wcc` | 52 | 27 | 690 | 714 |
| `cdlp` | 759 | 504 | 2,212 | 2,035 |
| `louvain` | 426 | 336 | 959 | 909 |
| `sssp` on roads | 176 | 131 | 697 | 721 |
| PageRank on a million edges | 19 | 18 | 252 | 256 |

Their times were within the noise. From a local bucket, four workers built in 1.41 s against 1.83, and planned in 0.47 against 0.71.

## The build itself

Without its faults, the build takes 12 to 17 ns an edge, and its profile is flat. The radix sort of the far edges is the largest part, with a fifth to a third.

- **Sorting by the leading digit first, and then each bucket within the cache,** was slower. The whole build took 13.6 ns an edge against 11.8 on 257 copies of the crawl, and 19.4 against 18.0 with hashed ids. It was not kept.
- **The digest of a partition's edges** takes 0.4 ns an edge, or 3% of the build. That is too little to change a value that snapshots store.
- **Building while reading** was not built. A block's rows depend on the cuts and on the hubs, and those depend on the whole sample, so that a job can find them again after it has lost its survey. Sorting a split's far edges ahead would leave a merge that costs about what the sort does.
  The most that it could hide is now 2 s on the median machine.

## What is left

- The rest of the peak, about half on 800 workers, is still touched in the plan and the first supersteps. It depends on the mirrors, which nobody knows while reading.
- Allocations below 64 KiB stay with glibc, whose `malloc` took 4% of the supersteps, against 7% before.
- A user's own binary has no pool, because a library that set the allocator would break a binary that sets another.
