# Cheaper messages to single vertices

**Problem.** `lcc`, `triangles` and `kcore` send most of their messages by id. On `web21`, 77 million of them took `triangles` about 48 s of user time. Comparison sorts and their
moves had a quarter of the samples, and the allocator a sixth. The intersections had under 5%.

The figures here are of single runs on 16 workers of an overloaded machine, so they are user time and counts.

## What was changed

| Change | Commit | What it did by itself |
|---|---|---|
| Vertices of up to 64 neighbours, where it was 24, do not tell their size, and make all their offers at once. Offers share their list's bytes | `1468112c` | 77 to 57 million messages on `web21`, and 47 to 37 million on `kron20` |
| The sender groups a batch by a counting sort. The receiver keeps messages encoded, moves only their offsets into a bucket for each vertex, and sorts each bucket in the cache | `eea248a9` | Not timed apart. With the row above, 48 to 32 s on `web21`, and 41 to 30 s on `kron20`. It gained nothing for `kcore`: 40 and 39 s |
| One frame carries a batch's messages for all consecutive partitions of a member. A page of in-edges is copied and not unpacked | `2ea486ae` | `kcore` on `web21`: 362 to 211 MiB sent, and 39 to 32 s |

So most of the gain of `triangles` is from sending less. A message still costs about 0.5 µs there, and the profile is flat.

## What was not built

- **Reading the neighbours' lists as views,** which `louvain` uses. It keeps all of a hub's edges on one worker, and without locality each worker would fetch nearly every list.
- **Broadcasting the sizes of the largest vertices** through an aggregator. It might save another quarter of the messages, but the rest would still need to tell theirs.
- **An engine for triangles,** as components have. These programs are meant to show what the public trait can do.

## No sort where the order cannot show

A combiner of integers gives the same bits in any order, and says so by `Fold::IS_EXACT`. Its messages, and those of a program that takes them in any order, are now combined as they lie.
A message that may own memory travels with its length, so the receiver copies its bytes where it used to decode and encode them. Lists of in-edges are sorted without weights if there are none.
These were not timed apart. Together with the narrower waking of `kcore`, they leave it at 0.90 of `923f5424` on `social`, so they gain little there.

Sending floats by id still takes about 180 ns a message, against 220. Its profile is flat: reading the edges has 6%, indexing them 6%, batching 8%, receiving and grouping 7%, sorting 6%, copies 5%, and the kernel a quarter.
No one change can halve that. Sums of floats could skip the sort if frames were folded in the order of their senders, but the bits would then depend on which frames had spilled.
A broadcast with a weight for each edge would avoid the ids altogether, and `along_edge` already offers that.
