# Loading and budgets for graphs larger than memory

A graph had to fit in memory, at 10 to 18 bytes an edge. All shuffled edges waited there too, which is 13 bytes more for each
edge with hashed ids. This page has the decisions of loading and of the budgets.

## The scratch limit acts as a small disk

Spools, copies, messages and pages all write to scratch, and each already had a way to give up room on a full disk. A limit
for pages alone was written first (d9b6ee5d), but it would have left the others unbounded. Now every scratch file is charged to one counter.
A write beyond the limit fails as one on a full disk does, and the free space that callers see is no more than the limit leaves.

The coordinator assigns partitions by memory and scratch together. At first it knew only each worker's limit or its disk's size, so a disk that was merely too full
evicted its worker where a limit would have paused the job. Since 22fec895, workers measure their disks every second, and those on one disk count on equal shares of what is free. That only
restricts a share that is to grow, so a passing dip never stops a job that fitted. A figure from the worker's start would have been simpler, but would never notice that room was made.

The worker's checkpoints count against the same limit, and leave the executor what its last plan took. Each process hears of the other's use within 100 ms, so the limit can be passed by what is written in that time.

## Loading

- **The shuffle's edges wait in pages,** one open page for each partition. Pages are from 64 KiB to 4 MiB, so that the open ones take a sixteenth of the limit.
  The builder was left alone, at up to 76 bytes for each edge of one partition.
- **Spools can be evicted at any moment,** even in the middle of a replay, which then goes on from the input. The alternative was to decide before the shuffle whether
  to free each spool once it is sent. But a slow member receives edges faster than it frees its own, so no such plan bounds its disk. Spools that have been sent go first.
- **String ids** are sorted through pages too. Each split sends each of its distinct strings, which for unsorted input grows with the edges.
- **Partitions were too large for Parquet.** Their number came from the files' sizes, at 8 bytes an edge, and `web24` takes 3.6. One builder then needed more than all
  vertices, and `web24` and `kron24` were refused at 320 MiB, where scrambled `web24` ran. The estimate now also uses the first footer's count of rows.

## Admission

The old refusal gave a lower bound, and a job could be refused three times in a row. Admitting by an upper bound would refuse jobs that fit. So there
are two estimates: the low one admits and deals partitions, and the high one is only advice. The high one takes a row for every edge, the share of
sampled edges that leave their partitions, the largest member's share, and an eighth more for sampling. If the low one was too low for the scratch limit,
reaching the limit is reported as the same refusal. At first that paused the job as if the disk were broken.

Two wrong guesses:

- The finer sample that finds lesser hubs was refused by itself, before the cuts were known, with a figure that covered no later stage. A member
  that lacks the room now goes on with an empty sample, and refuses once the cuts tell all that the job needs.
- The base of 32 MiB looked enough, but a worker and its executor hold 36 to 42 MiB with an empty graph, nearly all of it pages of the binary. The old budget's slack hid
  that. Pages fill whatever is spare, so 12 MiB are now left unused where the limit allows, and 28 more for coding fragments. With 16, a survivor that had decoded some passed its limit while it rebuilt.

## Communities within the budget, or none

`web22` with hashed ids on 4 workers of one thread, 60 iterations, values not compressed. These are single runs on a busy machine, so the bytes say more than the times.

| `--memory` | Communities | Finding them, s | Sent, bytes an edge and superstep | Pages on scratch, MiB | Computing; waiting for the disk, ms a superstep |
|---|---|--:|--:|--:|--:|
| Ample | Found | 3.3 | 0.91 | 0 | 29; 0 |
| 300 MiB | Found | 3.6 | 0.91 | 124 | 31; 21 |
| 224 MiB | Found | 3.3 | 0.91 | 153 | 32; 47 |
| 160 MiB | Given up | 0.6 | 1.34 | 190 | 42; 55 |

Finding them takes about 170 bytes a vertex, five times the target of 32. Giving up is cheap, since the first large step already asks for too much.
On 4 workers they save only a third of the traffic, because each worker has a slot for most vertices either way. That understates them. One share of 64 has 552M
remote slots with scrambled ids, against 82M in the order of URLs, and on 16 workers they halved the traffic (0.65 against 1.33 bytes).

Finding them in memory takes [about 40 supersteps](communities.md) to earn back, and would take longer from disk. So they gain little in 50 iterations where the cores or the disk set the pace,
and much where the network does: 2.8 GB a superstep is 28 s at 100 MB/s, against about 15 s of computing. For now a job that is short of memory goes without.
That is not settled for slow networks. All steps already work one home at a time, so paging them means keeping `Parcels`, each home's links and index, and `NewIds`
in `PagedRecords`, with only the labels in memory. By estimate they would write about 25 bytes an edge to scratch while the spools are still needed, which 24 GB
for 1.07B edges cannot hold. Build it only if separate machines show the network to be the bottleneck.

## Measured

`bench/capacity --iterations 10` at 1bb029e2, with checkpoints as segments, on an otherwise idle machine of 32 cores whose four workers share one virtual disk.
Each cell has three runs, and every answer was verified.

| | Peak at 320 MiB | Scratch, MiB | At 320 MiB, s | Ample memory, s | `8565f6d`, s |
|---|---|--:|---|---|---|
| `web24` | 289, 284, 279 | 715 | 12.8, 13.2, 14.6 | 6.3, 5.2, 6.4 | 5.1, 5.3, 7.3 |
| `kron24` | 306, 306, 315 | 939 | 22.9, 23.1, 31.2 | 8.7, 8.6, 10.3 | 8.3, 7.9, 11.2 |
| Hashed, shuffled `web24` | 329, 327, 330 | | | | |

The aim was twice the time with ample memory. It is 2.0 to 2.5 for `web24`, and 2.6 to 3.0 for `kron24`, where the status blames the cores and not the disk.
The hashed runs passed their limit, which ends the benchmark. The peak came as the plan made its shards: small pages of slot lists are freed then, and stay
resident as holes in the heap. Holding a quarter of the plan's spare memory back lowered it only to 320, so near the limit a thread also returns those holes. One run then peaked at 311 MiB.

## Large shares and lost machines

These faults showed only with large shares, or in working out what 1.07B edges a worker take.

| Fault | Remedy |
|---|---|
| A worker that joined held all partitions that it was sent in memory | They wait in pages (64e9119a) |
| Four copies of `web24` on one worker peaked at 2,331 MiB of 2,304. Bins and parcels evicted small pages, whose holes stayed resident | The heap is trimmed as pages are evicted (6a4feaf3). The peak is 2,190 MiB |
| In the same run, spools kept the scratch space nearly full, and the worker's checkpoints cannot evict them | Spools go after the plan until checkpoints have room (6a4feaf3) |
| Hashed `web23` on four workers peaked at 324 MiB of 300 while building, after the search for communities had been given up | Holes in the heap are returned throughout loading, and not only in the plan. The peak is 288 MiB |
| Admission counted bins for four rows a sender and listed parcels, which a job that is short of room never has | It counts what a tight job takes, the plan's peak, and two checkpoints (b2327921) |
| A refusal's footprint had the advice's 44 MiB of slack, so the coordinator left out workers that fitted | The slack is doubt, which only advice counts (b63c8640) |
| With at most 256 partitions a worker, a builder's memory grew with the share | Few workers may have 16,384 in all (3854a343) |

Hashed `web24` on four workers of 320 MiB peaks at 264 MiB, and its answer was verified.
At that limit `examples/pagerank.py` took 15.0, 32.7 and 49.6 s on `web24`, and the built-in program 19.7, 36.2 and 52.7 s. The runs alternated on a
heavily overloaded machine, so they show no more than that Python is not far behind.

This is an estimate for one of 64 workers with 69B hashed links, at 0.93 rows and 0.57 incoming slots an edge. Only the parcels were measured, at 2.9 bytes an edge, on 64 workers with 1/256 of the graph.

| | GB |
|---|--:|
| Partitions, with 46 bits a target | 8.7 |
| Tape, places and outlets | 6.2 |
| Parcels | 3.1 |
| Three checkpoints with their fragments | 3.3 |
| All pages and files, of which about 2 are in memory | 21.3 |
| Memory that is no page: ids, values and messages | 1.7 |

So ids and names can stay in memory. With 24 GB of scratch, 56 workers are at the edge and 48 cannot hold the graph, so that job pauses until machines join.

**Waiting for lost machines.** A job cannot know when machines will come, so pausing in hope would cost up to a whole move whenever none does. Survivors that have room
therefore begin at once. If the machines come while they still load, the attempt is restarted (08882494), which costs no more than having waited. The rule compares the joiners' share of the remaining
work with the loading that is thrown away. It has been tested only on the state machines.

## A checkpoint passed the limit

`web24` on one worker of 470 MiB peaked at 508. The last checkpoint opened every inbox, which gave each vertex a total although no message waited. The slack hid those 8 bytes a vertex in small shares.
An empty inbox now stays closed, and the totals of a full one take the place of the messages that were sent.

## No job needs more memory than before

This is the least `--memory` in MiB on two workers, by bisection. Jobs that are not tiny have since been asked for up to 6 MiB more, because two of these passed their limit by 1 and 3 MiB. The cause is the
binary's pages, of which the worker and its executor map 40 MiB together, and which come back at once if they are returned. A larger base would have refused tiny jobs that `8565f6d` ran.

| Job | `8565f6d` | 43401aa0 |
|---|--:|--:|
| `pagerank` on `web12`, `web17`, `web20`, `road21` | 50, 60, 128, 154 | 50, 56, 86, 106 |
| `sssp` on `road20`, `kron19` | 136, 126 | 86, 80 |
| `wcc` on `web20`, and on hashed duplicates of scale 21 | 228, over 286 | 72, 98 |
| `checksum --no-combiner` on `web18` | 72 | 64 |
| Peaks with ample memory on four workers: `web24`, `kron24`, `sssp` on `road24` | 745, 562, 515 | 720, 548, 439 |

**Without any scratch space this is missed.** `web20` is then refused at 190 MiB and runs at 200, although it peaks at 132. At 128 MiB it runs with 48 MiB of scratch, and not with 32.
The budget counts 157 MiB: 67 that are fixed, 22 of state, 52 of pages with the edges held twice, and 16 of checkpoints. At 180 the job is admitted, but its plan needs more pages than it is allowed.
Lending those the slack could reach 157 at best. Only holding the edges once could reach 128.

## graphframes-rs

It has no package, so only the figures are kept. Both ran 10 iterations on `web24` from the same Parquet files, on four threads with 1,280 MiB in all, in turn on a busy machine. These answers were not verified.

| | Seconds | Processor seconds | Peak, MiB |
|---|---|---|---|
| d9b31d0d | 14, 11, 17 | 26, 25, 24 | 4 times 286 |
| graphframes-rs 18c5483 | 197, 242, 203 | 314, 318, 350 | 2,391 to 2,828 |

That is 12 to 22 times as long, where the aim was ten. Its files could stay in the page cache, and ours were read directly.

## A recovery was refused with memory to spare

The test of a lost quarter once stayed paused on 8 workers, although it had computed on 7. Pages got exactly the memory that their low estimate lacked on scratch, so any error reached the limit once checkpoints lay there too.
The refusal was then put in the plan's terms, and merging it with the supersteps' footprint lowered every capacity by a quarter. Pages now get a third more where memory is free, and a refusal is in the terms of the reported footprint.

## Refusing early

A job was refused only after all of its input had been read. These were the options:

- **At submission.** The coordinator knows nothing of the vertices, so it could not name a memory that is enough. Its count of edges comes from the files' sizes, so it would refuse jobs that fit.
- **By each member alone,** without a barrier. In the order of URLs a member sees little more than its own share of the vertices, which bounds nothing.
- **By counting together** after an eighth, a quarter and half of the splits. This was built (6dcd43ac). Only what has been read can refuse a job, and a sketch of 1,024 hashes counts its vertices.
  The advice assumes that new vertices keep coming at their present rate, which is an upper bound.

These are single runs on two workers of 40 MiB, on a busy machine.

| Generated input | Seconds to the refusal: before, after | Advised memory, MiB | Advised scratch, MiB |
|---|---|---|---|
| `web24` | 12.1, 2.4 | 389, 611 | 3,020, 4,442 |
| The same with hashed ids | 11.4, 1.7 | 429, 684 | 3,864, 5,162 |
| `kron24` | 7.3, 2.0 | 394, 1,006 | 3,025, 5,955 |

The price is advice that is 1.3 to 2.6 times as high. So the counts are made only with at least 128 splits a member and less than 16 bytes of memory an edge.

## The targets, one by one

These are of `bench/capacity` with 20 iterations and one thread a worker, with every answer verified. The first three rows are of 44f62b2b on a quiet machine of 32 cores, and the others of 6dcd43ac
on one with a load of 80 to 900. The settings alternated.

| | Limit, MiB | Peak, MiB | At the limit, s | Ample memory, s | Ratio of medians; aim | `8565f6d`, s |
|---|--:|--:|---|---|---|---|
| `web24` | 320 | 260 | 10.8, 11.8, 10.3 | 5.3, 5.1, 5.0 | **2.12**; 2.0 | 8.3, 9.4, 6.8 |
| Hashed and shuffled | 320 | 276 | 40.3, 38.1, 41.7 | 24.8, 15.7, 19.1 | 2.11; 3.0 | 20.8, 19.1, 22.8 |
| `kron24` | 320 | 264 | 20.2, 20.7 | 9.6, 10.8 | 2.00; 2.0 | 12.5, 12.3 |
| Scrambled | 320 | 278 | 29.9, 31.6, 32.3 | 12.4, 14.7, 16.9 | **2.15**; 2.0 | 17.1, 18.8, 20.3 |
| Four copies on one worker | 2,240 | 2,124 | 144.6 | 66.1 | **2.19**; 2.0 | |

**Twice the time with ample memory is missed by up to a tenth.** The four workers of `web24` read about 12 GB directly from the one disk that they share, and only fewer bytes would help.
They leave 60 MiB of the limit unused, of which 28 are for decoding fragments after a loss. Lending those to the pages in a first attempt is the next thing to try.

| Target | Seen |
|---|---|
| 32 bytes a vertex and 192 MiB | Those are the limits above |
| No slower than `8565f6d` with ample memory | Faster by the medians on all four graphs. One hashed run of three was slower |
| Python within 1.5 of the built-in | `web24` at 320 MiB: 19.0, 20.3 and 21.3 s against 18.2, 20.3 and 22.2, and a peak of 279 MiB |
| `sssp` on `road24` in 80 bytes a vertex | It peaks at 67 |
| A refusal's figures are enough | Advised and peak MiB: `web24` 290 and 250, scrambled 292 and 253, hashed 418 and 371, `kron24` 297 and 257, `road24` 464 and 321 |
| No job needs more memory | It holds with scratch space, as above. With ample memory the hashed job uses 1,380 to 1,404 MiB, where `8565f6d` used 1,236 to 1,270 |
| The same bits at any limit | The tests in `engine/src/tests/paging.rs` and `programs/capacity.rs` |
| The status shows scratch space and the bottleneck | Runs at tight limits reported their scratch space, and each of the disk, the network and the cores. The page has a tile for both |

## Not done

- **Early refusal** leaves out string ids and components. Those jobs, and any whose first half fits, are refused after reading. One that lacks only scratch space may get as far as its plan.
- **A page that scratch refuses could stay in memory** while the process has room. Today the job is refused then.
- **Copies of peers' partitions** do not give way to pages. They take a quarter of what is free at most, and are made only where a rebuild is slow.
- **Pages never return to memory** within an attempt.
