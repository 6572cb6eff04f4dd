# What a plan costs

**Problem.** Every attempt makes a plan, so every lost worker costs one. It took 1.5 s on 200 workers and about 3 s on 800, with the same edges for each.

Two things grow with the graph. More of a worker's targets are distinct, so a machine's relays name about 57 million slots to other machines. At three
bytes each, that is 0.6 to 1.4 s of its link. And a stripe's targets lie too far apart for a bitmap, so they were numbered by dealing.

**Changes.** The figures are of one worker's 22 million rows from 257 copies of `web24`, cut into 25,600 partitions. The variants took turns
in one process on a crowded host. The time includes finding each stripe's rows, which is about 0.15 s of it.

| | Numbering and coding the stripes, s | Bytes of the lists |
|---|--:|--:|
| Before: weeding, dealing and packed ids | 0.99 0.96 0.95 | 77 MB |
| No weeding, a bitmap for each bucket, and Elias-Fano lists (`e6173d6`) | 0.68 0.65 0.66 | 21 MB |
| A bitmap without its empty words, in place of dealing (`f021bad`, kept) | 0.52 0.51 0.51 | 21 MB |

That count has one list for each stripe. With one for each partition, as on the wire, a packed id took about three bytes, and now takes about one.

A plan also has one round fewer, since the check of the renumberings shares the round that counts vertices. Notes no longer have an entry for each
member: a list says how many slots it stands for. With 8 workers on links of 200 Mbit/s, a plan for 133 million edges took 0.19 s in place of 0.36. On
loopback, 16 workers with relays and 71 million edges each took 0.63 and 0.66 s in place of 0.76 and 0.79.

By arithmetic that should have taken 0.8 to 1.4 s off a plan at full size. **[Measured there](runs-on-separate-machines.md#full-size), three plans took 2.9, 2.5 and 2.0 s, so the aim of 1 s is missed.**
On 16 one-core machines a plan took 0.54 to 0.72 s, against 0.63 to 0.91 s before. We did not profile a plan at full size. It is about as long as an early superstep there, in which the slowest of 800
workers computes for two to five times as long as the mean, and its stages each wait for the slowest. That is the likely cause.

**Not built then,** though [it was later](guests.md). A worker whose partitions are unchanged could keep its stripes from one attempt to the next. But all members wait for those that adopt
partitions, and those have to make new stripes, so the attempt would start no sooner.
