# Generated input, lifts, and checking huge outputs

A job of billions of edges needs an input that is quick to make and an answer that can be checked. The
reference took 10 GB for the 268M edges of `web24`, so 17 times that was out of its reach.

All times here are single runs on a 32-core machine that others kept busy (load average 60 to 500). Processor
seconds and memory say more than the clock does.

## Lifts

`crates/generate/src/lift.rs` has the construction and why the ranks follow from the base's. Three choices:

- **An edge is local if its ids differ by less than 1/256 of the span.** That needs nothing but the edge, so it
  works on any files. At scale 24 it is 65,536, the largest site of `web24`. A fixed distance would have left the
  copies of a small test graph unconnected.
- **The span is 2^scale, and the user gives it.** Finding the largest id would take a pass over the base before a
  job could be listed. An id that is too large is an error when it is read. Only a BVGraph declares its ids, so for one the
  command works the scale out, and spells it into the URL that the job gets.
- **The lift happens in the reader.** A split is a copy and a split of the base, so the executor does not know of
  it, and `lockstep generate` is only a reader joined to a writer. The reference therefore shares the lift with the
  workers. As a second opinion, an unrelated C++ program read 17 copies of `web18` as text, and agreed with the
  engine's `pagerank`, `checksum` and `wcc` on the same graph read in place.

## Vertices in no edge

A BVGraph, a DIMACS file and a Matrix Market file list their vertices, and one that is in no edge still takes a share of the rank.
A `generated:` URL copies those with the edges. `lockstep generate` used to drop them in silence, so a job on its files ranked
another graph than the URL that it printed. There were three ways out:

- Refuse such a base. That would rule out a crawl for the sake of one page.
- Write them to a hidden folder among the edges. A user who did not read the note would still rank another graph.
- **Write them to `--vertices-output`, and refuse the base without that option.** This was chosen, since nobody can then miss them.

Finding them takes two passes over the base, so it is done only for those three formats. With it, writing 83 copies of cnr-2000,
which has none, took 1.3 s.

## Files

The same 17.2M edges of 17 copies of `web24`, read back on one thread (best of five):

| Format | Bytes an edge | ns an edge to read |
|---|---|---|
| Text | 16.5 | 9.5 |
| **Parquet, both ids as deltas** | 3.9 | 4.8 |

Plain Parquet, as written before, is 16 bytes an edge by construction. One of 64 shares (70.7M edges, 274 MB) took
1.9 s and 14 MB on one core, from a base in the page cache to memory, so the upload will be what counts.
A listing guesses 8 bytes an edge for Parquet, so it takes these files for half as many edges as they have, and a job
on them may get half as many partitions.

## The reference

Ids are now a hash table of 64-id bitmaps, edges are read again for each pass, and an output is checked part by part
against a bit for each vertex. Only `pagerank`, `sssp`, and `checksum` on files hold the edges.

| Check | Cores | Seconds | Processor seconds | Peak memory |
|---|---|---|---|---|
| `pagerank`, 20 iterations, 17 copies of `web24` | 12 | 29 | 114 | 1.9 GB |
| `pagerank`, 4 copies (67M vertices), the base's answer from `--cache` | 1 | 2.6 | 2.6 | 0.8 GB |
| `checksum`, 3 iterations, 17 copies, streamed | 12 | 141 | 1,259 | 5.1 GB |

**A wrong guess:** that threads adding to one array would queue at the hubs, which take 14% of the edges. A private
cache of recent sums took a check of two copies on 12 cores from 92 processor seconds to 88, so it was removed. (The
table was measured with it.) In a profile of that check, the largest part was turning ids into indices.

## Past 2^32

Every cast to 32 bits and every 32-bit field on a job's path was read, with Clippy's `cast_possible_truncation` and
`default_numeric_fallback` as a net. No count of a whole job or worker was narrow. What is 32 bits numbers ranks,
partitions or hubs, or lies within one partition, stripe or frame. A partition of 2^32 edges fails its job with advice;
a stripe or frame past the limit is an assertion, which would take a worker with billions of rows to one partition.

Tests named `*2_to_the_32*` cross the line without the memory. In one, a hub really sends more than 2^32 messages in a
superstep. `bench/large-job` crosses it in earnest. On 17 copies of `web24`, read in place by 12 workers of one thread:

| Program | Vertices | Edges | Messages | Load s | Compute s | Peak memory | Result |
|---|---|---|---|---|---|---|---|
| `pagerank`, 20 iterations | 285,125,326 | 4,557,706,647 | 91,154,132,940 | 37 | 104 | 30.9 GB | worst error 2.8e-15 |
| `checksum`, 3 iterations | the same | the same | 13,673,119,941 | 32 | 9 | 30.9 GB | exact |

Scratch was limited to 1 GiB a worker, so workers read some of their input twice.

**No job of more than 2^32 vertices has been run.** Without snapshots the engine reckons 32 bytes a vertex, which is
137 GB before any edge. 65,536 copies of a base of 33,000 separate edges would be the cheapest such graph, and the check
of its ranks would take a bitmap of 0.5 GB.

## Hashed ids at any size

`--ids random` was a permutation of the base's ids, which left a lift no bits for its copies. A check of such a graph also kept a hash
table entry for every id, and had not finished at scale 26 after five minutes. Now the copies are joined first, and the same permutation is
applied to the whole. It can be inverted, so a check turns each id of the output back into a copy and a vertex of the base, which has natural ids.
One copy is the same graph as before, and is checked in the same way.

| On a busy machine | Processor time | Memory |
|---|--:|--:|
| `verify --share 0/2` of 4 hashed copies of `web22`, which computes the base's ranks | 28 s | 494 MB |
| The other share, with those in `--cache` | 1.2 s | 298 MB |
| `generate --shuffle --uneven --share 3/1024` of 256 hashed copies of `web24`: 40M edges, 15.4 bytes each | 20 s | 2.2 GB |

Each 67M shuffled edges cost one pass over the base. `--uneven` draws each file's size from 1 to 16 units, most of them small.
