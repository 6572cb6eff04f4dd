# The engine counts triangles

**Problem.** `triangles` and `lcc` took 6 to 8 times as long as a short OpenMP program. On `cnr4` they sent 31M messages, at about 500 ns each, and their own function had 7% of the time.
The profile was flat: copies 8%, the allocator 10%, batching 7%, receiving 8%, sorting 3%, and the kernel a quarter. [Gathering](gathering.md) names the graphs.

| Option | Verdict |
|---|---|
| [Cheaper messages](addressed-messages.md) alone | Built, and used when memory is short. No part of the profile is large enough to give 0.4 |
| One message for several ids, which crosses once to each partition | Not built. Without locality a list has only two or three readers in a partition, and each would need all of it |
| Lists as views | Not built. A view is a function of a value, and values cannot go to scratch |
| **The engine counts before superstep 0, if all workers have room** | Chosen |

The count orders the vertices by their numbers of edges, and keeps each one's higher neighbours in one array. A worker fetches the list of each middle corner once, marks it in an array of
accounts, and runs over the lists of its own lowest corners without a branch. The marks share a word with the credits, so a probe is one load and one store. The credits cross once, at the end.
Lists come in rounds of four million ids, so their size does not depend on how many workers want them.

| 8 workers | Messages | Sent, MB | Memory, MB |
|---|--:|--:|--:|
| `social`, now and at `923f5424` | 0 / 37M | 250 / 1,185 | 1,708 / 2,724 |
| `cnr4` | 0 / 31M | 9 / 235 | 1,152 / 1,751 |

The bytes leave out the listing of the edges in both directions, which both versions do first. [The manual](../docs/performance.md#each-program) has the times.

**A wrong guess.** I took the intersections for the main cost, and looked the fetched ids up in a general hash table. On `social` and 16 workers the job then took 0.89 of the old time.
The lookups had 35% of the samples and the intersections 12%, since each missed the cache twice in a row. The table now has only 32-bit mirrors, is fetched ahead, and compares ids in an array whose most wanted part is small.

**What it costs.** The count is one superstep, so a loss repeats all of it, where the search by messages resumes from a checkpoint. There are now two searches to maintain.
`--strict` keeps to the one by messages, and so does a job that has begun with it. The room comes from the allowance for messages, so no advice changes.
