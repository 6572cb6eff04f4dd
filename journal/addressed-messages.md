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
