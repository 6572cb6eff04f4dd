# Loading on 800 workers

**Problem.** On 100 machines the load took 58 s with `923f5424`, and 88 s in a later run, of which the median machine worked for 13. Each worker has 86 million edges.

| In the later run | Seconds | Cause |
|---|--:|---|
| Before any worker read | 4.7 | Starting, linking and one round |
| Reading | 51 | The median worker took 13.5 and the 90th 21. One machine, whose host took two thirds of its time, took 51 |
| The survey, after the last reader | 5 | 14 rounds of a third of a second |
| Building | 4.5 to 13.5 | The kernel took 38% of the cores and the builder 23% |

**The limit.** A machine must fetch 2.3 GB, which takes 7.7 s at the 300 MB/s that the best one reached. Reading, building and planning take 25 ns an edge outside the kernel, or 2.2 s.
A worker must also touch about 12 bytes an edge for the first time: 2.4 of spools, 4.4 of partitions, and the rest for a builder and the plan. On these virtual machines a fresh byte costs 2 ns, or 0.65 if the host still backs its page, against 0.05 to fill it again. That adds up to 2 s.
So the limit is about 12 s.

## What each change gains

The local figures are for three workers of 89 million edges, with the main job's 21 partitions each, on a very busy host, against `474ab947`. Both builds were patched to give that number of partitions, and `923f5424` frees its buffers by the same rule as that one. None of these changes has been timed by itself on separate machines.

| Change | Gain |
|---|---|
| A builder keeps its buffers unless a bin has twice the cost of the mean partition. The bound was 1.5 million edges, and a wide job's partitions have 4 million | The whole job's page faults fell from 7.0 to 2.8 GB. Its kernel time fell to 0.6: 7.9, 7.8 and 7.1 s against 12.5, 13.8 and 11.7. The build took 0.43 to 0.96 of its time in four pairs |
| One sort of the sample serves to find hubs and to cut, and a first load does not ask for a checkpoint's renumbering | 7 rounds instead of 14, with the same partitioning. Taking splits over adds one, unless reading began before the links |
| A first attempt of 32 members or more reads while it links | By the logs, 3 s |
| Quick readers take over a slow one's splits | By arithmetic on the logs, reading ends after 26 s instead of 51. An even run gains nothing |

Runs on one machine had hidden the first of these, because few workers get partitions of a million edges.

## A slow reader

A member that has read its splits begins the next round. A slow member sees the first frames of that round waiting on its links, so it learns that it is behind without any message. It then begins no further split,
unless the rest would take under 2 s or under a quarter of the time so far. The round names what is left, and the quicker half of the members read that.

At first only the links to other rows counted, but a row sends there only once all of it has begun the round. On 16 machines, every other one had a reader whose files were on a slow server. None of those gave up before 30 s,
although half of their rows had finished after 22. We had blamed their requests in flight, which took 3 s. The last quarter of a row of four or more now counts as behind too.
Counting from half of any row was wrong. In an emulation with two workers a machine and a full store, six of 16 gave up, and the load took 13.2 s against the 10.7 of `923f5424`, with a shuffle of 1.4 s.
Without the row, three still gave up just before their end, and it took 13.7 s against 11.2. Readers that share a full store speed up when the others finish. So the others must now have waited for 2 s, and only the pace since then counts. The load then took 11.1 s twice, against 11.2 and 11.3.

| Option | Verdict |
|---|---|
| Idle members ask others for splits | Not built. It needs requests outside the rounds, between members that may have no link |
| A round every second while reading | Not built. Each costs every machine a frame on every link |
| A smaller share for the slow machine | The leader does that too, but only for slow cores. It does not help a reader whose requests are slow |
| Give up the splits that are under way too | Not built, since a request to the store cannot be called off. The round waits for them, about 5 s on the slowest machine |

A sorted split that is taken over must still be sent to its owner, in 2.4 bytes an edge instead of the file's 3.3, and already coded. Jobs with string ids, with `--repeatable`, with a checkpoint or with tight memory keep fixed shares.

## A loss in the shuffle

Survivors kept their spools and their built partitions, but dropped what an unfinished shuffle had brought. Rows in no order are now sent in four waves, and a split's wave is its number modulo four.
So all that a partition must remember is a count, and the next attempt sends it only the later waves. A loss now repeats a quarter of the survivors' traffic at most. All spools are still decoded again for the lost partitions.

| Option | Verdict |
|---|---|
| Tag each record with its split | Not built. The router mixes splits, and needs that to code its records well |
| Waves by a chunk's place in its split | Not built. They would be perfectly even, but a split without a spool would be read four times |
| Waves by the split's number | Chosen. A wave waits for the thread with one split more, so a member needs 32 splits a thread. Without a loss, the shuffle of 134 million edges took 0.97, 0.59 and 1.03 of its time, so the noise hides any cost |

A graph that gets new ids is not sent in waves, since those may differ in the next attempt.

## Wrong guesses, and what is left

- **We took the list of files for a bottleneck,** since 800 workers fetch the same megabyte from one server. `4a6a2016` had each fetch a piece and gather the rest. The logs then showed that the fetch takes 0.3 s, so that was taken out.
- **Huge pages do not help.** A fresh byte cost 2.1 to 2.3 ns in them, and 1.9 in small pages, because the host's fault is the dear one.
- **Building still follows reading.** To overlap them, the cuts would have to come from the splits' places, as [before](loading-pipeline.md). That would now hide about 3 s on the median machine, and nothing on the slowest, whose cores are busy while it reads.
- **Reading is bound by the links.** On 64 machines the median one received 260 to 297 MB/s for nine seconds, so more requests at once would not help. The cores are half idle then, and could touch the pages that the build and the plan will need. [They now do.](fresh-pages.md)
- **Readers and owners can drift apart.** Splits are assigned by their bytes, and partitions are cut by their edges. On 64 machines, with 164 copies, each machine sent the next up to 295 MB, in two smooth humps along the input. A difference of 2% in the bytes of an edge explains that.
  One link carried only 20 to 70 MB/s of it, so the shuffle took 11 to 17 s instead of 0.5. Either the listing needs each file's rows, or the cuts should follow the bytes where that leaves them even.
