# Less work in each superstep

**Problem.** On 100 machines a late superstep took 1.1 s while a machine sent 3 MB. The last worker of each was blocked for only 0.01 s, so a superstep is
as long as the slowest worker's processor time. The mean worker computed for 0.31 s and served its links for 0.14.

## The method

One host cannot run the main job, so two jobs stood in for it. Both ran without checkpoints on eight cores of a busy machine, whose speed varied by a fifth from minute to minute.
The figures are sampled processor time, in milliseconds of one worker's superstep.

- **The large job** has a worker's full share: 86 million edges and 5.4 million vertices, on eight workers under four machine names. It is the yardstick's crawl with each far edge sent to
  one of 257 hashed copies of its target, so its mirrors are as sparse as at full size.
- **The wide job** has the main job's 16,384 partitions, on 64 workers under eight machine names. Its graph is small, so it shows what each batch costs.

## What each change gained

| Change | Where | Before | After |
|---|---|--:|--:|
| A relay takes a batch without a cache miss or an allocation | The whole wide job, side by side | 81 | 63 |
| The changes are coded in levels | Coding and decoding, large job | 26 | 16 |
| The aggregate stays in a register | The per-vertex loop | 19 | 13 |
| Short runs of bins are read inline | Folding rows into mirrors | 22 | 18 |
| Rows of one edge are written past the caches | Short rows | 18 | 16 |
| **All of those** | **The whole large job, side by side** | **160** | **135** |

At full size a worker has both costs, of which the large job shows 160 and the batches add about 45. Those become 135 and 27, so we expect 0.8 of the processor time, where the aim was 0.6.

Eight separate machines were profiled once before and once after, on different hosts and with other changes besides. In supersteps 18 to 50 of our own crawl, one machine's coding fell from 18.3 core-seconds to 10.8,
its per-vertex loop from 7.1 to 5.3, and the allocator from 2.5 to 0.3. The long rows, which did not change, took 4.7 and 4.8. **Short rows and bins together took 20.8 and 21.6, so the two changes to the bins showed no gain there.**

**The relay.** A worker sends a batch to each of 16,000 partitions, and a relay gets as many, of about 450 values each. Parsing a batch's head in shared memory, searching for its buffer,
queueing it and counting the buffer's senders each missed the cache, and took longer together than folding it. The heads now come with the ticket, a table gives the buffer and its number of senders,
and the waiting batches are linked lists in one array. Profiles of eight machines barely show this, since they have a tenth of the partitions.

**The per-vertex loop** kept its aggregate on the stack, so each vertex waited for the last one's store. The cause was a call that almost never happens, which grows a set.
Folding the aggregate before that call changed nothing, because the compiler moved it back. The sets now reserve their room first.

## The code of the changes

The Golomb code took several unpredictable branches for each group of 32, and a scalar step for each value. [The new code](../crates/engine/src/coding/levels.rs) has blocks of 2,048 in levels of one width each.
These are means over 49 recorded supersteps, in batches of 3,000, with the two coders taking turns. The times are nanoseconds a value, for coding and decoding.

| Sums of | Bits before | After | Time before | With AVX-512 | With AVX2 alone, and the old code beside it |
|---|--:|--:|--:|--:|--:|
| Far edges of the yardstick's crawl | 10.6 | 10.3 | 5.1, 2.8 | 2.8, 2.3 | 3.9, 3.0 against 6.3, 3.5 |
| `cnr-2000` in 64 ranges | 15.2 | 15.2 | 7.1, 4.0 | 3.8, 3.0 | 4.4, 3.4 against 7.3, 3.9 |
| Far edges of `cnr-2000`, as in joined copies | 20.8 | **21.6** | 6.0, 3.1 | 3.6, 3.2 | 4.0, 3.4 against 6.4, 3.3 |

**Copies of the real crawl take 4% more bytes,** probably because a group of 32 followed their scale more closely. Blocks of 256 did not win that back. The gain is nearly all the sender's.
Flagging 30, 42, 52 and 64% of a level's numbers gave 10.7, 10.5, 10.4 and 10.3 bits on the generated crawl, and each step costs more levels.

**A dictionary for the first batch** takes superstep 0 from 39 bits to 18 on the generated crawl, and from 37 to 19 and from 24 to 11 on the real one. That is about 135 MB of a machine's 3,300.
It costs about 5 ns a value once, also after a recovery, where it finds few repeats.

## What failed, or was not worth building

- **Leaving the levels to the compiler.** It made scalar funnel shifts of the unpacking, and decoding took 1.7 times as long as before on AVX2. Seven operations are now spelt out, with a portable form that gives the same bytes.
- **Huge pages** for the tape and the messages gained no more than the noise in a test of the loops alone. The hosts probably map small pages beneath them.
- **Prefetching 1, 4 or 8 KiB ahead** was no better than 2. Prefetching the targets of an owner's fold made it slower, at 1.8 ns a value against 1.1.
- **Non-temporal stores by way of a small buffer** took 1.1 ns a row, where direct ones take 0.85 and ordinary ones 1.45. So only rows of one edge have them, which are over nine in ten of a large worker's bins.
- **A better ratio,** from 512 samples in place of 32, saves 0.05 bits. A second regressor on the value itself saves a bit in the first two supersteps only.
- **Prediction from two changes** would save 2.5 bits in supersteps 16 to 20 of the generated crawl, and nothing on the real one.
- **Folding straight into the frame** that a worker sends itself would save a copy, but would zero and scatter into memory that is not in cache.

## What stands in the way

| Part of the large job | Milliseconds | Its bound |
|---|--:|---|
| Long and short rows | 25 | Half a nanosecond an edge, in loads from the second-level cache |
| Writing and reading the bins | 22 | The loops alone take 0.85 and 0.7 to 1.0 ns a row, which is about 20 |
| Coding and decoding | 16 | The histories' 32 bytes of traffic for each value take about 8 |
| The per-vertex loop | 13 | Its 190 MB take about 11 |
| Folding at relays and owners | 11 | 0.7 ns a value, as the loop alone takes |
| Loading blocks of messages, copies, zeroing and the lump | 14 | Memory |

So the loops are within a third of what this design allows, and the rest needs fewer passes. A far edge's value is written to memory and read again three times: in a bin, in shared memory and in the histories.
Relays that fold their siblings' bins would save one of those. Skipping values that have not changed saves nothing before the coder, since the messages themselves change in every superstep.
