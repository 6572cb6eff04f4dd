# Incremental checkpoints

**The problem.** On 8 machines, a checkpoint of `sssp` on a road grid of 900 million vertices cost 0.35 s at superstep 1, 1.2 s at 87 and 4.1 s at 149, in a job of 12 s. Every reached
vertex was copied each time. The dearer a checkpoint was, the longer the schedule waited, so a kill at superstep 79 went back to superstep 1. PageRank's checkpoint cost two supersteps.

**The choice.** A snapshot is cut into blocks of 128 KiB, with the values first, so that a vertex always lies in the same block. A block is named by the hash of its bytes.

- A block whose hash has not changed is shared with the previous snapshot, so it is neither coded nor allocated again, and a holder is sent only its name.
- A changed block is coded by itself, each word from the one before. That also shrinks what the store gets, and needs no base.
- If that leaves more than a third, the difference from the previous checkpoint's block is tried too, and the shorter is sent.

A holder rebuilds a whole copy as the frames arrive. Keeping chains of differences would have saved that work, but each link would keep an old scratch file alive, and damage to one would
show only in a recovery. As it is, recoveries, moves and uploads know nothing of bases. A base is found by its hash, a rebuilt block is checked against its own, and a restore checks all blocks
against a checksum of the whole. Tracking which vertices are written would have saved the hashing, at a cost to every superstep.

**Bytes.** These are the megabytes that four workers sent at successive checkpoints. The plain values are 8 bytes a vertex.

| Job | Plain values | Each block by itself | As sent |
|---|---|---|---|
| PageRank on `web24`, every 5 supersteps | 134 | 115, at the first | 107, 98, 91, 88, 84, 81, 79, 77, 75, 68 |
| PageRank on 16 copies of cnr-2000, every 5 | 42 | 20.5, at the first | 20.9, 20.3, 19.8, 19.0, 18.4, 17.9, 17.1, 16.6, 16.0, 14.7 |
| `sssp` on a road grid of side 4,000, every 10 | 127 | 34, at the last | 0.6, 7.3, 22, 33, 12 |
| `wcc` on that grid, every 5 | 127 | 270, at the first | 83, 24, 9.4, 4.8, 1.4, 0.9 |

The two PageRank rows are from just before the holder compressed rebuilt blocks, which does not change what is sent.

**Processor time,** from profiles on a machine with a load of 150 to 350, for coding and hashing alone. Six checkpoints of that `sssp` took 0.48 s, and 0.52 s before. Eleven of PageRank on
cnr-2000 took 1.3 s, or 23 ns a vertex, and 0.25 s before. No time on the network was measured here.

**Wrong guesses.**

- PageRank's values do not change only in their lowest bits. On both graphs five supersteps save only one or two bits of a difference. By these figures, differences on the crawl save about as much
  time on a link of 30 MB/s as they cost.
- The distances were expected to be whole numbers, whose differences have many trailing zeros. They are sums of tenths, which fill all 53 bits. Scaled by a power of ten, with the errors of
  rounding coded apart, they take 2.15 bytes each.
- Differences of distances were tried for every changed block. They saved 5 MB of 33 at two checkpoints, and decoding both blocks took about a third of the coding time, so well-compressed blocks go without.
- `wcc`'s early checkpoints were put down to held-back messages, and a new layout for those changed nothing. Starting each array of responses in a new block took 289 MB to 270. What the rest is has not been found.

**The schedule.** The cost of an incremental checkpoint grows with the interval before it, so an interval that grows with the cost runs away. A block that is sent now would have been sent
by a later checkpoint anyway, unless it changes again. The schedule therefore counts the cost times the share of blocks that have changed, and no less than the cheapest checkpoint.
That changes nothing for PageRank. The `sssp` above took checkpoints at supersteps 1, 20, 24, 29 and 44 of 44, with a budget of 5%.

With `--checkpoint-every N` the schedule could also skip a multiple of N. On a saturated machine it skipped all from early in a job to its end, so the peers now take every one.

**What is left.** The first checkpoint of an attempt is whole. A member without spare memory that is still uploading an older snapshot skips unchanged blocks, but makes no differences.
Copying does not overlap the supersteps.
