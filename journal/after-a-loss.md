# What an attempt costs after a loss

**Problem.** Once a loss is noticed, the new attempt links, gets its partitions, plans and restores. At full size the plan alone takes 2 to 2.9 s.
We profiled `web24` on 8 workers with relays, killing one in the supersteps and one in writing.

**Freed pages.** Linking took 0.1 s in later attempts and 0.01 s in the first. The time went into returning the old plan's and state's pages to the system. Then 29% of the plan and
65% of the restore were spent in the kernel, mostly faulting the same amount in again. The allocator now keeps the pages, as long as the limit would hold the attempt's least needs even if none of them were used again.
A rebuild still returns them first, because it plans with all spare memory. That was changed after the runs below.

**An attempt that only writes** made a whole plan, although it needs only each partition's vertices. Members now remember those, and look only at the edges that lead into partitions with a new owner.
The last checkpoint holds nothing but values, so a job that settles skips its index too. If no member saw the job finish, the attempt makes a whole plan as before.

These are medians of five alternating runs of `bench/main-job --faults` on a quiet machine, with 16 workers, at `595c58f` and `2cf696d`. Neither has copies on peers or early notice.

| Seconds | Link | Read | Plan | Restore |
|---|--:|--:|--:|--:|
| After the freeze, before | 0.047 | 0.017 | 0.148 | 0.034 |
| After the freeze, now | 0.007 | 0.008 | 0.130 | 0.027 |
| After the kill in writing, before | 0.056 | 0.018 | 0.157 | 0.029 |
| After the kill in writing, now | 0.007 | 0.007 | 0.013 | 0.012 |

The job's `seconds.recovery` fell from 0.53 (0.52 to 0.54) to 0.23 (0.23 to 0.25). Its total of 12.5 s did not change measurably: it includes 5 s of timeout, one more exchange for the
[light checkpoint](light-checkpoints.md), and between one and five supersteps redone.

**A rebuild** decoded and routed every member's whole spool. Each spooled chunk now has the bounds of its sources, and is skipped if they hold no hub and no id of a wanted partition. On 8 workers and a busy machine,
the shuffle of a rebuild fell from 0.18 to 0.21 s to 0.06 to 0.08 s. That does not help rows in no order, a graph with many hubs, string ids or a renumbered graph. Nor does it help a layout with edges both ways, unless the edges are short.

A rebuild also gave every member the survey, in a note of the barrier. With 25,600 partitions that is 600 KB, which one machine would have sent 792 times. It now goes only to members that lack it.
This was found by reading, and is not measured.

**Not built.**

- *Finer splits for a lost reader.* There are at least as many splits as partitions, and each of a lost worker's splits already goes to another member. At full size that is 32 or more members, and here it takes 0.03 s.
- *Keeping part of a shuffle.* A loss in loading keeps the spools, the survey and every partition that is built. It repeats a shuffle that was under way, which is 0.25 s here and 2.5 s at full size, or 19 s for rows in no order.
  All senders are halfway when it stops, and a router mixes the edges of many splits, so keeping any would mean emptying the routers after each split. That would cost every job with unordered rows its compact coding.
- *Keeping slots.* Numbering ids is 37% of a plan now, the rest of making the stripes 22%, and coding the lists 13%. An adopted partition has rows in nearly every stripe, so its new owner would number all of them again,
  and [everyone waits for it](planning.md). **So the aim of a plan in 1 s at full size is probably still missed,** except in an attempt that only writes.
- *Keeping staged parts.* A loss in writing interrupts all members at about the same point, so few parts are whole. Writing again takes 0.02 s here and 2.3 s at full size, and a commit would have to take parts of several attempts.
