# Loading rows that are in no order

**Problem.** Spark leaves a table's rows in random order. Every edge then crosses the network, and at the target's size a machine
sends 690 million of them over a link of 120 to 280 MB/s, so each byte of an edge costs 2.5 to 5.7 s. The router kept 17 edges for
each of 25,000 partitions, and sent them in frames of 1.3 KB at 8.0 bytes an edge. By arithmetic that is 20 to 46 s of shuffling.

**The input.** `lockstep generate --shuffle` writes such files. A hash of an edge of the base decides the files of all its copies, so a
machine finds its `--share` in a few passes over the base, with 1.5 GiB of edges at a time. `generated:` URLs have no such option, because
each split would need a pass of its own.

**Choice.** The router gathers up to 8 million edges, as far as `--memory` allows, and sorts each partition's by source. Sources travel
in the coding of Elias and Fano. A target travels as its distance from the source, in one of four widths that are fitted to the data.
That coding needs sources in order only by their high bits, so one counting sort is enough.

The table is of one router that is given a random sample of 257 copies of `web24`, cut into 25,600 partitions. Such a job does not fit on
one machine, so **the bytes are counted, and the times at full size are only arithmetic**.

| Memory for each thread | Bytes an edge | A machine's shuffle at 280 to 120 MB/s |
|---|--:|--:|
| Before | 8.0 | 20 to 46 s |
| The least, 16 MB | 5.05 | 12 to 29 s |
| 64 MiB | 4.18 | 10 to 24 s |
| The most, 218 MB, of which 134 are touched without weights | 3.83 | 9 to 22 s |

Reading, building and planning took 11 s more on 200 workers with sorted files, and shuffled files are about twice as large. So we expect
**22 to 37 s at full size, and under 25 s only on the faster links**. Of the 31 bits, 11 are the source, and 10 are the three
targets in ten that lie anywhere among 2^32 ids.

**[Measured at full size](runs-on-separate-machines.md#full-size), the load took 54 s**, against 19 and 23 s for sorted files. Shuffling took 19.1 s, within the estimate. What we had not expected was reading, which took 22 s
in place of 6 to 9, although the files are only twice as large. Its last seconds were a wait for a dozen workers. We did not find out whether the store, the scratch disks or the decoding held them up.

**Whole loads**, on a crowded host, before (`94a63c8`) and after (`86f175d`). Each figure is one run, in seconds.

| Input and workers | Shuffle | Build | All of loading |
|---|---|---|---|
| 133M edges that DuckDB shuffled, 8 workers on links of 200 Mbit/s | 4.52, then 2.15 | 1.22, then 0.93 | 7.6, then 4.9 |
| 534M shuffled edges, 8 workers on loopback | 2.37 2.34, then 2.69 2.64 | 4.53 4.28, then 3.33 3.22 | 8.6 8.3, then 7.7 7.5 |
| The same edges in order | 0.63 0.63, then 0.71 0.73 | 3.34 3.57, then 3.06 2.77 | 5.4 5.7, then 5.2 5.0 |
| `kron24`, 16 workers on loopback | 1.13 1.13, then 1.25 1.28 | 0.89 0.87, then 0.92 0.92 | 2.6 2.6, then 2.8 2.8 |

On loopback the coding is a cost, and a graph without locality gains nothing in the builder to pay for it: `kron24` loads 7% more slowly.
Its largest worker fell from 155 to 140 MiB. At `823afce`, with 16 workers, `web24` loaded in 1.27 s in place of 1.52, `cnr83` in 1.49 in place of 1.77, and `web24` with
scrambled ids in 2.79 in place of 2.56. We kept one coding for all links.

Giving the router its least memory when all workers share a machine does not remove that cost. In three runs of each on a crowded host, a job of one
iteration took 37 to 41 s of user time on `kron24` with the least and 36 to 39 s with the most, against 32 to 34 s before. On scrambled `web24` it took 34 to 38 s
and 34 to 36 s, against 30 to 32 s. In a profile of `kron24`, the sort has 7% of the samples and the coding 6%.
[Prefetching](profile.md#a-second-profile-after-propagation-blocking) later saved about as much time elsewhere in loading.

**The builder** used to unpack a whole partition into 64-bit arrays, and number all its targets together. It now decodes one chunk at a time, and
places an id of the partition's own range by subtraction, so only the far targets are numbered. For a partition of the full-size graph,
that went from 44 to 25 ns an edge on the crowded host. The partitions are the same, byte for byte.

**Spools** hold targets as distances where a sample says that this saves well over two bytes. With ids past 2^32 an edge then takes 7.4 bytes in
place of 10.0 if the rows are in no order, and 4.4 in place of 7.0 if they are sorted. We guessed that the kernel would save as much time as the coding takes.
It does not while scratch stays in the page cache: with 71 million edges a worker, reading and shuffling took 0.3 to 0.6 s longer. So the threshold was raised, and a
generated crawl's chunks are now coded only past 2^32 ids. There a machine spools 5.1 GB in place of 6.9, which should matter once its disk throttles writers. That gain is not measured.

**What failed.** The first router looked each edge's partition up as the edge came. With 25,600 partitions that table has 3 MB, and routing took 65 to 80 ns
an edge. It now looks up one of 256 groups, and the partition only when the group is sorted, which takes 25 to 35 ns. One flat loop over a
block's edges, in place of a loop for each sender, was no quicker.

**Not built.** Each of these would save about a tenth of the bytes or less: a relay that merges its machine's edges (3 bits), a dictionary of
popular targets (2 bits), and four times the memory (2 bits). A sorted chunk is still packed for the spool and coded again for the shuffle.

## Workers of 8 threads that read slowly

On 8 machines, workers of 8 threads took 25 s to read what workers of one thread read in 4 s. Against a local S3 server the two took 1.8 and 1.7 s, so
the reader is not the cause. The slow runs read 110 MB/s on each machine, which is the speed of its link, and the quick ones 700 MB/s. The store keeps a
file on the machine that wrote it, so reading is quick only if the nth machine gets the nth share of the input. Ranks followed `--memory`, which
that benchmark derives from each machine's total, and a whole machine's total is rounded eight times less coarsely than a worker's eighth. Machines now take
their ranks in the order of their workers' names. **This cause is inferred, and has not been confirmed on machines.** It also means that the published
times for reading are those of a store that sends nothing over the network.
