# Supersteps from disk

A worker held its edges, slots, parcels and outlets in memory, at 10 to 18 bytes an edge. The edges were only a quarter of that, so streaming
them alone would have gained little. This page has the engine's decisions; [larger-than-memory](larger-than-memory.md) has those of loading and of the budgets.

## One pool of pages

All that never changes once it is written is a page of one `Pager`, in memory while its allowance has room and otherwise on scratch. There is thus one edge loop, which
reads slices and does not know where they came from. A page evicts only those of lower kinds, in this order: a partition's own copy, what is read once, the
tape, the edges from hubs, the outlets, the parcels, the bins. Parcels rank above the tape because they would be both written and read in each superstep. Within a kind nothing is
evicted, since a cyclic scan gains nothing by recency.

- **The partition's own copy is evicted first, and not always.** Writing it out with ample memory would make every job need scratch space. The price is a higher
  peak where memory is ample: 830 MiB against 716 for `web24` on four workers.
- **A failed read spoils every page that was on scratch then.** At first only the page itself was marked, but then each attempt would find one more bad page. Now the next attempt gets the
  worker's partitions again, and one rollback mends a disk that is damaged all over.
- **Punching a hole for each dropped page** took 1.5 ms on a busy ext4 disk, or 20 s a superstep for the 13,000 parcels of a large share. The likely cause is that dropping a page from the cache
  after its only read began to write it back. Pages that are read once now stay in the cache until they are freed, and those of a plan or a superstep go with their files. The gain was not timed by itself.

## The tape

A stripe needs a run of rows from up to 17 classes of every block, so reading the partitions' own blocks would take about 250,000 reads of 8 KB for a share of a billion edges. The plan therefore
copies the edges into *tiles*, which are blocks without targets. A block's sparse rows in one wave are one tile, and its dense rows in one stripe are another. Writing takes three passes, each in bounded
memory: count the rows for each partition, cut each block into tiles and lists of targets, and number each wave's targets.

A wave is bounded by all its rows and not only by the sparse ones, since that is known after the first pass and bounds the third pass's memory too. A wave that has no bins holds its sparse tiles instead. One tile for each
block and stripe was rejected by arithmetic: 80 blocks and 12,800 stripes make a million pages.

With ample memory, on a quiet machine of 32 cores. These are seconds, as the median and range of three alternating runs. PageRank has 20 iterations. The second commit also has other changes of that day.

| Job | `8565f6d`: whole; plan; supersteps | `1aa7358e`: whole; plan; supersteps |
|---|---|---|
| `web24`, 4 workers | 10.2 (9.8-11.0); 0.43; 4.4 | 9.9 (9.7-11.0); 0.56; 4.2 |
| Scrambled `web24`, 4 workers | 16.4 (16.1-17.8); 0.77; 7.5 | 16.7 (16.7-17.9); 0.96; 7.7 |
| `kron24`, 4 workers | 14.6 (13.0-14.7); 0.81; 7.6 | 14.0 (13.8-14.9); 0.96; 7.5 |
| `web24`, 1 worker of 8 threads | 5.0 (5.0-5.2); 0.17; 2.0 | 5.0 (4.8-5.4); 0.30; 1.9 |
| `web24`, 32 workers | 3.2 (2.9-3.5); 0.12; 1.8 | 3.1 (3.1-3.6); 0.15; 1.6 |
| `sssp` on `road24`, 4 workers | 3.6 (3.0-3.8); 0.13; 1.3 | 3.5 (3.5-3.9); 0.14; 1.3 |
| `sssp --strict` on `road20` | 1.9 (1.9-2.1); 0.01; 1.7 | 2.0 (1.9-2.1); 0.02; 1.8 |

So the copy costs the plan 0.15 s, and the supersteps nothing that shows.

At 320 MiB on four workers, with 10 iterations and `--repeatable`. These are single runs on a machine with a load of 100 to 170 and one shared disk, while two snapshots still took 40 bytes a vertex of the budget.
Each output had the same bytes as that with ample memory.

| Graph | Ample: whole; plan; supersteps | 320 MiB: whole; plan; supersteps | Ratio |
|---|---|---|--:|
| `web24` | 7.2; 0.4; 2.5 | 19.9; 2.5; 11.8 | 2.8 |
| The same without checkpoints at 320 MiB | | 12.9; 2.1; 5.5 | 1.8 |
| Scrambled `web24` | 11.5; 0.9; 3.4 | 30.8; 4.9; 17.8 | 2.7 |
| `kron24` | 9.8; 1.0; 3.5 | 31.2; 5.9; 19.7 | 3.2 |
| `web24` with 64-bit hashes | 16.6; 2.1; 3.5 | Refused after the plan; it asked for 395 MiB | |

## Smaller things

- **Places take 16 bits,** since they ascend within an inflow. That is 1.1 GB less in each superstep for 552M slots, by arithmetic.
- **Coding without a history** packs offsets from each group's least. It rounds as the other does, so the bits do not depend on the memory. In the tests it saves at least a quarter of the bytes.
- **A program that reads its edges** needed an index of them all, so weighted PageRank could not run from disk. Without room for that, a thread now indexes one block at a time, when the program first asks for an edge of it.
- **A job that settles** holds its edges once, since its partitions are pages that nothing reads. Its queue is bounded at 15 bytes a vertex, where it was 24. Its weights take four bytes where that is exact. The first
  version (6afb177b) tried only `f32`, which missed `road24`, whose weights are tenths. Decimals are now held as scaled integers.
  `road24` on four workers is still refused at 80 bytes a vertex, which is 320 MiB. By the formula its share takes 61 bytes a vertex, and the rest is what any worker needs to save partitions and checkpoints. The least limit was not measured.

## Direct reads and compressed ids

Handling the page cache took 23% of a job's processor time at 320 MiB. Since c3cab551, pages that are read more than once use `O_DIRECT`. Two threads read ahead into 16 buffers
of 512 KiB, and the reader copies from those. Handing whole buffers over would save the copy, but pages have from 20 KB to 16 MB and some are held, so no small pool bounds that.
Parcels and other pages that are read once still go through the cache, where they often still are. Direct writes were not tried: a full disk would be reported too late.

The same commit stores the targets of a partition's blocks, and the plan's lists of them, in Elias-Fano coding while they are on scratch. On hashed `web24` a worker's pages fell from 798 to 707 MiB, and on
`web24` from 404 to 379.

These are three alternating runs on a quiet machine, from Parquet, with 10 iterations on four workers that share one disk. The last columns are all processes together, at 320 MiB.

| | Commit | 320 MiB, s | Ample, s | User, s | System, s |
|---|---|---|---|---|---|
| `web24` | 3854a343 | 10.6, 9.5, 8.5 | 5.4, 4.9, 4.0 | 17.0, 17.0, 15.3 | 18.7, 16.2, 14.6 |
| | b2327921 | 10.3, 10.2, 9.3 | 4.2, 4.1, 4.1 | 20.5, 20.8, 18.5 | 12.2, 12.3, 10.3 |
| `kron24` | 3854a343 | 14.1, 14.8, 13.2 | 8.0, 8.1, 7.1 | 28.3, 29.3, 25.5 | 22.9, 23.3, 21.9 |
| | b2327921 | 14.9, 15.0, 14.9 | 7.5, 6.9, 7.1 | 35.2, 36.2, 35.0 | 18.2, 18.0, 18.0 |

**The guess that this would reach twice the ample time was wrong.** The ratios are 2.3 to 2.5 and 2.0 to 2.2, and the jobs are about 6% slower than before. System time fell by a quarter, and user time rose by as much or more.
The two changes were not timed apart. A superstep of `web24` takes 0.53 to 0.63 s for up to 0.9 GB of pages, which is near the 1.5 GB/s of such a disk. So the next gain must come from fewer bytes.
Both changes stay for the sake of one-core workers with slow, small disks, where that is still to be measured.

## A bounded queue for settling

The queue was counted at 15 bytes a vertex, although a road graph leaves it nearly empty. Without room for that, it now has an entry for every fourth vertex. When it overflows it keeps the most urgent
half, and a scan finds the others when those run out. `sssp` on `road24` was refused at 320 MiB on four workers, which is 80 bytes a vertex. It now peaks at 261 to 278 MiB, and its answer was verified.
With room the queue is as before, since on a graph with a wide frontier the scans visit up to eight vertices for each one that they queue.

## Next steps

[Another page](slow-disks.md) has what was done of these for the Lean runs.

1. **Time direct reads and compressed ids apart,** on one core with a disk of 250 MiB/s.
2. **Hold the edges once.** The tape repeats the partitions' senders. With ample memory `web24` thus peaks at 696 to 722 MiB, against 683 for `8565f6d`, and `kron24` at about 990.
   `8565f6d` ran `kron24` in 612 MiB, where it is now refused unless it has more than 400 MiB of scratch. A block could be put together again from its tiles.
3. **The plan reads the partitions twice.** Counting each partition's rows by target when it is built would save the first pass, and the pass of `settling_pays`.
4. **A wave's sparse tiles are scattered on disk,** in pages of about 60 KB at full size, because they are written block by block. A file for each wave would suit disks that limit their operations.
5. **Outlets take 8 bytes a vertex** and could take about 3. **Ids and names are always in memory,** which is 8 to 11 bytes a vertex with hashes.
6. **About 50 MiB stay unused** at a tight limit, for decoding fragments after a loss. Pages could have them until then.
7. **An index by sender is outside the pager** and lasts from one attempt to the next. If it drew on the allowance, it could be built only for the blocks that need it.
8. **A read that fails within a compiled Python program's call for an edge** unwinds through the compiled code, and costs one recovery
   (`a_read_that_fails_within_a_python_program_costs_only_a_recovery`). The arrays of that one call are not freed.
