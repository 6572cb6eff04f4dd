# In-edges, and the programs that need them

HITS and strong components needed every edge doubled, with its direction in the weight, and `lcc` spent three messages an edge on finding its neighbours.

## Sending against the edges

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A second, reversed layout | It doubles loading and the saved graph. Ranges are balanced for out-edges, so the page with 95 million in-links needs other hubs and a second plan |
| Lists of in-edges, and a message addressed along each | An addressed message costs about 200 ns of processor time, against a few for a row's edge |
| **The same blocks, read backwards** | A vertex sends one message to each worker that has an edge to it, and that worker scatters it along its rows. Nothing new is loaded or saved, prepared graphs work as they are, and the load is as even as it is forwards |

The first superstep of an attempt builds the index. It shares nothing with the slots, so it has no relays and no compression, and its mirrors are all in memory.

`hits.py` on `web22`, 41 supersteps, in seconds of user time for the whole command. These are single runs on a busy machine. `pagerank.py` took 17 for as many.

| Change | Seconds |
|---|--:|
| First version | 70 |
| Sums of floats are inline beside a record of values, and each row's message is prefetched | 33 |
| Forcing the closure for a row inline | No difference, on `web20` |

The two parts of the first change were not timed apart. In the profile before it, the library's combiner had 18%, and the load of the message 21%.

## Listing

Lists are the transposed graph, sorted by the sorter of addressed messages and kept in pages. The first `lcc` on lists declared `Edges::Own`, which keeps a hub in one partition, and the test
of a star in 72 MiB was refused with advice of 123. So the lists now hold the hubs' out-edges too, and hubs stay split. A program that only lists has no mirrors.

## `scc` and `kcore`

Both go through phases. Vertices that stay awake to notice the next phase would be called in each of a road graph's thousands of supersteps, so the master step has `wake_all`. It sets the
flags that checkpoints already hold. Python does not have it yet.

## `lcc` and `triangles`

On `web20`, `lcc` went from 94 to 40 million messages, and from 48 to 26 s of user time. Lists replaced the first three messages an edge, vertices of up to 24 neighbours no longer tell their size,
and offers are packed and intersected by hashing. These were not timed apart.

The intersections are now under 5% of the time. The rest is the path of an addressed message, and is flat: a quarter for sorting and moving, a fifth for the allocator, and 5 to 8% for finding the vertex.
A counting sort of indices in the sorter (`ede52296`) changed nothing: 28.7 and 27.0 s against 28.7 and 28.2 for `lcc`, and likewise for `cdlp` and `kcore`.

## Measured

PageRank's 40 iterations on `web24`, on 4 workers of 4 threads and a quiet machine, took 3.24 s (3.07 to 3.27) at `2c07c068` and 3.31 s (3.09 to 3.33) with in-edges at `ae3114f8`.
Those are medians of five alternating runs, and differ by 2.4%. Properties came later, and were not timed so.

These are seconds from text files to results, for 17 million edges on 16 threads. Each is a single run on a machine with a load of 25 to 60, and `bench/engines/networkit_structure.py` is the rival.
NetworKit's time is mostly building its graph, so its computing and writing are in brackets.

| Program | `web20` | NetworKit | Power law, scale 20 | NetworKit |
|---|--:|--:|--:|--:|
| `scc` | 2.0 | 11.8 (1.1) | 2.6 | 16.0 (1.3) |
| `kcore` | 8.6 | 21.1 (8.9) | 8.2 | 26.5 (6.8) |
| `lcc` | 7.8 | 13.2 (1.2) | 8.6 | 19.0 (2.1) |

Two earlier runs of `lcc` on `web20` took 3.8 and 4.1 s, of which 3.2 and 3.5 were computing. So it still computes about three times as long as NetworKit. [A later comparison](peers.md#the-other-built-in-programs) is fairer to NetworKit.

With one of five workers killed, these matched `verify`: `scc` on `web22` at 600 MiB (peak 380), `kcore` on `web22` at 384 MiB (286), and `triangles` on `web21` at 256 MiB (201).

On `web24` at `9805997b`, one of 16 workers was killed in a superstep, under `--memory 450MiB`. These answers were verified too.

| Program | Killed in superstep | Peak, MiB | Note |
|---|--:|--:|---|
| `scc` | 8 of 79 | 279 | Without a loss it runs in 320 MiB and peaks at 192, but is refused at 288 |
| `kcore` | 103 of 1,499 | 316 | It spilled 9 GiB |
| `triangles` | 2 of 4 | 353 | It spilled 32 GiB in its two attempts |

**`kcore` was far slower without room for its index of edges.** At 256 MiB, the same run and its verification had not ended after 200 s. Each superstep then indexed whole blocks anew.
Two workers with `web21` have the same share: the job's 589 supersteps took 23 s of user time at 450 MiB, but its first 216 took 120 s at 256.
Indexing only the active vertices of a block brought the first 411 to 161 s. Sorting their edges instead of merging all rows gained nothing clear, with 267 in 94 s, and was not kept.

So a program that lists its in-edges now has its out-edges in the same paged lists, as a hub's always were, and reads no index. The lists are read through the page cache, since a sparse superstep wants small pages one at a time.
These are seconds of `kcore` on `web20` and two workers of a busy machine, in alternating runs.

| | `--memory 200MiB` | `150MiB` | Memory to spare |
|---|---|---|---|
| An index, at `eb68ab41` | 44.4, 41.4, 40.8 | Stopped after 60 | 10.9 |
| **Lists** | 19.2, 17.9, 17.1 | 17.6 | 10.5 |

With memory to spare, a quiet machine showed no gain for `kcore` or `triangles` on `web21`. A machine without room for a page cache was not tried, and would wait for the disk at nearly every vertex.

## Next steps

1. **Mirrors in waves.** They take 24 bytes for each distinct target of a worker, which without locality is most of the graph's vertices. Reading the tape backwards would bound that, and bring relays and compression.
2. **`scc` without requests.** It needs them once, to name components, and is charged about 90 bytes a vertex. On `web22`, five workers were refused at 256 MiB and advised 460.
3. **Fewer addressed messages in `lcc`.** Sizes and credits are over half of them. A worker could read its targets' values from their mirrors, and sum the credits there.
4. **A checkpoint of messages to in-neighbours** holds the inboxes, since the rule that regenerates messages knows only out-edges.
5. **A self-loop keeps a vertex from being trimmed** in `scc`, which costs rounds on an acyclic graph that has many.
