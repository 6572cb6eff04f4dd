# Messages without a combiner are gathered

**Problem.** A message to all neighbours that no combiner could merge became an addressed message on each edge. It was numbered, framed, looked up,
sorted, encoded and merged, at about 200 ns. PageRank without a combiner took 20 times as long as with one.

[The manual](../docs/performance.md#each-program) has later figures from a quiet machine.

**The figures are rough.** They are single runs on 8 one-thread workers that share memory, on a host of 32 cores whose load was between 150 and 550. That
inflates processor time up to twofold, and unevenly. Counts and bytes are exact. *Processor* is that of the whole job, so it includes 3 to 7 s of loading and writing on both sides.
`social` is `generate power-law --scale 20 --ids scrambled`, with 16.8M edges, and `cnr4` is four joined copies of cnr-2000, with 12.9M.

| Ten iterations, against `923f5424` | Computing, s | Processor, s | Sent, MB | Memory, MB |
|---|--:|--:|--:|--:|
| `cdlp`, `social` | 8.5 / 28.8 | 19.0 / 56.6 | 508 / 2,165 | 1,007 / 1,581 |
| `cdlp`, `cnr4` | 14.7 / 67.4 | 13.3 / 48.4 | 64 / 542 | 774 / 1,337 |
| `pagerank --no-combiner`, `social` | 39.1 / 83.3 | 22.1 / 49.6 | 377 / 1,101 | 826 / 1,071 |
| The same, `cnr4` | 3.0 / 7.7 | 8.1 / 21.3 | 58 / 273 | 655 / 995 |
| In Python without a combiner, `cnr4` | 33.5 / 84.0 | 15.8 / 37.5 | 58 / 273 | 837 / 1,000 |
| In Python by id, with a combiner, `social`, five iterations | 12.2 / 19.1 | 21.4 / 29.2 | 700 / 593 | 1,751 / 1,599 |
| By id without a combiner, `cnr4`, five iterations | 11.1 / 13.1 | 11.1 / 13.4 | 136 / 136 | 1,284 / 1,264 |
| `lcc`, `social` | 55.1 / 58.9 | 36.8 / 41.2 | 1,187 / 1,186 | 2,226 / 2,889 |
| `triangles`, `cnr4` | 54.9 / 67.5 | 29.7 / 31.0 | 236 / 236 | 1,710 / 1,780 |

`cdlp` meets its aim of 0.3. PageRank misses 0.2, sending by id misses 0.4, and `triangles` has hardly gained.
PageRank with its combiner gave the same bits in the same time as before these changes: 8.2 to 8.5 s of processor time against 8.1 to 8.9, in three turns.

## Gathering

The limit is a cache miss for each edge and a sort of each vertex's messages, since their order is documented. In a profile of `cdlp`, the miss took 9 ns and the
sort about 7. The transposition is paid once in an attempt, and ten iterations do not hide it.

| Choice | Why |
|---|---|
| A second round after the barrier | Only then do all members know that the superstep is dense, so a program that never is pays for no index. No shard reads a slot then either, so frames are decoded in place |
| The room comes from the allowance for addressed messages | It replaces them, and takes 4 bytes an edge where they took 12 or more. No advice changes, and a job that is short of memory spills as before |
| Lists that do not fit are addressed in a third round | The receiver counts what it decodes, which is exact. A bound from the senders' totals would be ten times too high on a wide cluster |
| A checkpoint with inboxes sorts the gathered messages into runs | The stored form is unchanged |

Lists of in-edges on scratch were not built. They would let a job that is short of memory gather too.

## Addressed messages

The sender now groups a batch only by partition, and stops combining for 15 batches after one in which that saved less than a quarter. The receiver keeps the ids, numbers
them once, and so looks up each distinct id once and in order. That serves hashed ids too, which a subtraction would not. With room, no run is written. These were not timed apart.

**A wrong guess.** I first kept all messages decoded. `triangles` then spent 31% of its time in the allocator, and took 66 s of processor time against 54. Messages that may own memory wait encoded again.

What is left of sending by id is flat, but for 15% in reading the targets of `vertex.edges`, which is a cache miss for each. A prefetch there is the next step. Combining on arrival
was not built: sums of floats would depend on the order of the frames.

`triangles` still sends 31M messages on `cnr4`, and its own function has 5% of the time. Broadcasting its lists would hold all of them in memory, and its fallback would send each
whole list along every edge. It needs lists in pages that are sent once to each worker, which the trait cannot express yet.
