# A real memory limit

**Problem.** `--memory` must bound resident memory in every phase, and a graph that cannot fit must be
refused, not killed.

**Options.** A counting allocator would be exact, but can only fail an allocation in the middle of
something, and does not see what the allocator keeps. Watching the resident size acts too late. So each
stage is reckoned before it begins, from the sample, then from the built partitions, then from the plan.
Only this was built.

**What may shrink.** Addressed messages spill. The index of edges by sender (4 bytes an edge) is left out
if there is no room, and quiet supersteps then pass over all rows. Counting it always would have asked about
280 MiB for a `web24` worker that uses 150. The price is a cliff: shortest paths on `road24` took 91 s at the
least memory accepted, and 6 s with room. They have since come to [search](quiet-supersteps.md) only the
blocks that have a sender, which took 25 s.

**Measured** at `a4538cd`, on 16 workers, raising the limit to what each refusal asked for:

| Job | Least limit accepted, MiB | Peak, MiB |
|---|---|---|
| `pagerank`, `kron24` | 305 | 182 |
| `pagerank`, a web graph with a hub of 10M out-links | 234 | 193 |
| `wcc`, `web24` | 372 | 266 |
| `checksum --no-combiner`, `web24` | 221 | 199 |

**Wrong guesses**, all found by a review that attacked the limit:

| Assumed | Peak before, MiB | After |
|---|---|---|
| File sizes say how many edges there are (a gzip file that compresses very well) | 2,153 under a limit of 128 | 41 |
| All partitions are of average size (duplicates of one edge) | 1,418 under 256 | refused early |
| Planning needs little for each thread | 1,184 under 930 | 919 under 1,281 |
| A bucket's upload buffers are small | 496 under 394 | 364 under 415 |

**What is left.** The first refusal's figure is a lower bound, since rows are not known before the shuffle;
the need was up to 1.54 times as much, and the message says so. Heap data inside values is not reckoned.

## The margin of long string ids

`wcc` on ids of 16,000 bytes peaks at 67 to 68 MiB under `--memory 72MiB` with a debug build, and at 74 to 80 with a fresh copy of the same file. The heap is the same.
The difference is code pages, which count for both the worker and its executor; probably the kernel maps more of them at a fault when the file lies in large folios.
Halving the text of a row group gained 1 MiB, and returning freed memory before the write gained nothing, so neither was kept.
