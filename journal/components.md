# Components in logarithmically many supersteps

**Problem.** `wcc` passed the smallest id along one edge a superstep, so a chain of ten million took as many
supersteps. It was slow on small worlds too: `kron24` took 1.0 to 1.2 s, as each edge carried 3.8 messages each way.

**Setting.** 16 workers of one thread on 16 cores. The machine's other cores were overloaded, and one binary's times
varied by up to two, so trust counts and large ratios. Supersteps of real runs are the report's, which counts from 0.

## Which algorithm

Simulated serially, on a million vertices. Supersteps, and in brackets the messages to ids for each vertex.

| | Chain, shuffled | Chain, sorted | Chain, bits reversed | Road, shuffled | Road, sorted |
|---|---|---|---|---|---|
| Large star, small star | 34 (51) | 42 (63) | 42 (63) | 20 (32) | 26 (46) |
| Cracker | 40 (7) | not done in 40 s | 34 (6) | 23 (10) | 32 (114) |
| Take the parent's label, no hooking | over 300 | 24 | over 300 | over 300 | 25 |
| The same, passing every change to the old parent | 40 (10) | 24 (19) | 58 (7) | 24 (9) | 16 (10) |
| **The same, passing only news to the grandparent** | 39 (0.6) | 24 (0) | 58 (0.7) | 22 (1.1) | 16 (0.2) |

The stars end with a whole component's messages at one vertex, and no combiner can merge them. Cracker sends least on
shuffled ids, but a vertex needs lists of edges and of children, and its messages cannot be combined either. The last row,
close to FastSV, needs one number a vertex and `Min`, and its 17 to 42 messages a vertex along edges take the engine's fast way.
Its answer is right for the same reason as before, as every change is told to the neighbours.

It does need to read the parent's label in each superstep, so the trait gained **requests**, as in Pregel+. With
messages alone, a root would get one from every vertex of its tree, and take a second superstep to answer. We first meant
to deliver the response as a message, which needs no new state, but then a vertex cannot tell news from what its parent
already knows: that is the row above the last. **A superstep with requests has two rounds on the network**, so the
chain's 49 supersteps are about 90 rounds.

**Labels are scrambled ids.** With plain ids, roots are the smallest ones, so all requests would go to the few workers that
own them. We reasoned this and did not measure it. Scrambling also makes the table's columns alike: a sorted chain is
now as slow as a shuffled one. It costs two more supersteps at the end, to find each component's smallest id.

The logarithm is measured, not proved. Ten shuffles of a chain of ten million took 45 to 49 supersteps, and a tenfold
length adds about 8. The scrambling is fixed, so ids can be chosen to undo it; the worst order that we know then takes
about three supersteps for each doubling.

## Small worlds

Seconds of compute, and millions of messages.

| | `kron24` | `web24` | Power law, scale 23 | Uniform, 8M vertices, 100M edges |
|---|---|---|---|---|
| Before | 1.03 to 1.22, 2,025 | 1.41, 2,062 | 0.84, 1,083 | 1.87, 1,219 |
| A. Flood from the pivot for as long as it triples | 0.42 to 0.69, 536 | 0.84, 536 | 0.70, 268 | 0.79, 200 |
| B. One step of flood, then all send, then the pivot's component keeps quiet | 0.61 to 0.89, 601 | 0.56, 560 | 0.36, 281 | 1.84, 973 |
| **C. Flood while the front is small, then as B, and roots ask a neighbour** | 0.35 to 0.59, 538 | 0.37, 560 | 0.33, 272 | 0.70, 226 |

A sends no more messages than C, but in two passes in which only some vertices send. Each took about 160 ms on `kron24`,
and a pass in which all send 70. Per worker, A computed for 0.27 to 0.33 s at best, and C for 0.19 to 0.22.

B failed on `kron24` because a leaf whose own label is better than its neighbour's has no parent to ask. Those leaves
called, and the replies went along 64 million edges. In C a root asks its best neighbour, and 1 million remain.

## What else was tried

- The first version called for its id and folded five aggregates in every call, out of line: 17 ms for a superstep of
  `kron24` with nothing to do. Inlined, and with a short way for the pivot's component, it is 5 to 8.
- Selecting rather than branching on who sent took about 40% off the samples in the long rows of a partial pass. Halving
  the stripes, or not loading the messages of those that did not send, made no difference that showed through the noise.
- Finding requested ids by galloping, frame by frame as they came, was a fifth of the samples on the shuffled road. Answering
  a shard at a time, from an interpolated guess, halved that.

## Where it stands

| | Supersteps | Compute, s | Union-find on one core, s |
|---|---|---|---|
| `kron24` | 12 | 0.35 to 0.54 | 6.5 |
| `road24` | 31 | 1.8 | 0.39 |
| `road24`, scrambled ids | 30 | 4.9 | 1.0 |
| Chain of 10M, scrambled ids | 48 | 3.8 | |
| Chain of 10M, sorted | 48 | 1.7 | |
| 5 million pairs | 7 | 0.67 | |
| A star of 10M | 4 | 0.09 | |

On roads, sixteen workers are five times slower than one core's union-find. A label changes 13 times, and every vertex
outside the pivot's component makes a request in every superstep until the last component is done. Contraction would do
less. Requests are merged for each shard, not each worker, and take about 80 bytes a vertex of the memory budget. We first
reckoned 56, which left out the merging and what the allocator keeps: a chain with random ids, uncombined, was admitted at 288 MiB
and peaked at 302. It now needs 318, and at 324 peaked at 285.
With `--no-combiner`, the root of a large component that lacks the pivot gets up to one message from each of its vertices;
they spill like any others.

## Before contraction

`generated:duplicates` has labels that follow from its recipe, so `verify --share` can check a run of any size. The yardstick's kind of graph could not serve for that,
because its random far links join clusters in a way that only a search can tell. Here a record links only within its cluster, and a block of 64 records draws its cuts as one word.

## Contraction

Everything above describes what is now the example `crates/lockstep/examples/components`. The built-in `wcc` is `engine/contract`.

**Design.** A thread contracts its edges in a union-find that fits its cache, or in a larger one if the graph has four edges for each vertex, and sends stars.
A vertex keeps the earliest label as its parent, in a hashed order, and passes the others on as links. Only labels jump to their roots, so a leaf costs one
link and one request. Partitions hold only vertices. The links depend on who read what, so they are part of a checkpoint.

These alternatives were reasoned about, and **not built**. Ordering by id would save the last superstep, but puts the roots on the first workers. Passing links on until
none is left takes as many supersteps as a random search tree is high, which is over 50 for a chain of ten million. So every member unites the last 32,768 itself.

One run each, on 16 workers of one thread, with a load of 150 on 32 cores. Only processor time and counts mean anything. The earlier program sent 10.7 GB on `dups26`.

| | Processor time of the whole job, s | Supersteps | Sent in supersteps, MiB | Largest worker, MiB |
|---|--:|--:|--:|--:|
| `dups26`, scrambled | 26.7 | 8 | 806 | 212 |
| The same, rows shuffled | 50.8 | 14 | 1,362 | 226 |
| `road24`, scrambled | 11.4 | 10 | 222 | 95 |
| Chain of 10M, rows shuffled | 8.2 | 19 | | 76 |

Finding vertices through a directory of leading bits took 16 to 21% of the samples in those runs. A bitmap with ranks has replaced it; its gain is not measured.

**On a quiet machine,** `8565f6d` and `ed0f1b60` ran alternately three times, on 16 workers of one thread and 16 cores, from text to Parquet. These are seconds
of the whole job, as the median and the range. The other changes between those commits count too. The first new answer on each graph was verified.

| | Before | Contraction | One core's union-find, with its load | Ratio | Target | Largest worker, MiB |
|---|--:|--:|--:|--:|--:|--:|
| `dups26`, scrambled | 25.8 (23.8–25.9) | 1.82 (1.77–1.92) | 3.81 | 0.48 | 0.7 | 884, now 207 |
| The same, rows shuffled | 23.8 (23.0–25.7) | 2.83 (2.77–2.88) | 5.04 | 0.56 | 1.2 | 905, now 211 |
| `road24`, scrambled | 7.16 (6.74–7.44) | 0.77 (0.76–0.78) | 1.26 | 0.61 | 1.0 | 318, now 85 |
| `kron24` | 5.53 (5.48–5.76) | 2.41 (2.36–2.45) | | 0.44 of before | 0.5 | 256, now 185 |

From Parquet, `generate duplicates --scale 26` took 1.80 s (1.76–1.81) with scrambled ids and 2.86 s (2.78–2.96) with random ones of 64 bits. That ratio of 1.59 **misses** its target of 1.5.
With `--memory 200MiB` a worker, which is 55 bytes a vertex in all, `dups26` took 2.11 s (2.05–2.13) and peaked at 168 MiB.

**Earlier labels** are read as edges. **Binary ids** are strings in hexadecimal within a job, which doubles their memory, and a UUID comes back as plain bytes.

## A second design of the later rounds

Shiloach and Vishkin follow each round of hooking with a *shortcut*, in which every label moves up to its grandparent. The links that are passed on then lie nearer to the
roots, so more of them should close a cycle and be dropped. `866fd9aa` has that design, and `b6458fb7` removes it.

Both ran alternately three times from one binary, on 16 workers and without checkpoints. The graphs have shuffled rows and random 64-bit ids. The machine was overloaded,
so the time is the job's user time. The shortcut's answers were verified.

| | Design | Supersteps | Links, millions | Sent, MiB | Seconds |
|---|---|--:|--:|--:|---|
| `duplicates`, scale 24 | **Hooking alone** | 13 | 15.5 | 605 | 8.9, 8.9, 8.1 |
| | With shortcuts | 16 | 14.7 | 1,043 | 11.8, 11.0, 10.7 |
| `road`, scale 22 | **Hooking alone** | 16 | 10.0 | 256 | 4.2, 4.0, 4.4 |
| | With shortcuts | 21 | 9.3 | 435 | 5.1, 5.5, 5.8 |

A shortcut costs a request for every label, while the links get fewer by themselves in each round. So it lost on both graphs.

## Memory for each vertex

With a quarter of 64 workers lost, a survivor holds 89 million of 4.3 billion vertices. At 36 bytes each, that did not fit in 3.3 GiB. Both ends of a request
now wait in pages (`1ec363b5`), which leaves 28 bytes: the id, the parent, the result, a byte of flags, and up to three of the index.

That change broke the limit. A survivor with 33.5 million vertices peaked at 1,216 MiB under `--memory 1200MiB`. The last superstep frees many small pages, and the
executor looked at its memory only between supersteps. It now returns the heap's holes during a contraction too (`0740b7b3`). The same job then peaked at 1,050 MiB,
and at 968 under a limit of 1,060. No test has a share that is large enough to show this.

## Fuzzing

A whole `wcc --sizes` and the start of an `scc` are among the fuzzer's jobs. Four minutes of each of two targets tried 41,060 series of frames and 55,890 checkpoints,
spread over all eight jobs, and found nothing.

## Where each target stands

The first three rows are from the table above. The others are of `9805997b`, on a quiet machine with 16 workers of one thread.

| Target | Result | |
|---|---|---|
| `dups26` in 0.7 of one core's union-find, and shuffled in 1.2 | 0.48 and 0.56 | Met |
| `road24`, scrambled, in 1.0; `kron24` in half the earlier time | 0.61 and 0.44 | Met |
| A chain of 10M in 60 rounds | 19 supersteps | Met |
| Random 64-bit ids in 1.5 times the time | 2.70 s (2.49–2.88) over 1.76 s (1.64–1.81), in six alternating runs, is 1.54 | **Missed** |
| `--memory` of 48 bytes a vertex and 192 MiB | 67M duplicates, whose 48 bytes make 192 MiB a worker, ran in 176 MiB, or in 208 with 64-bit ids. `kron24` ran in 96, the least that was tried | Met if the two are added. With 64-bit ids it exceeds either alone |
| Five times as fast as the best peer | [12.7 times SciPy's speed](peers.md#the-other-built-in-programs). graphframes-rs was not run again | Met |
| A cluster with a fifth of the vertices overloads no worker | The duplicates have one. The largest worker peaked at 149 of its 176 MiB | Met |
| Checkpoints, recovery and moves in every round | The tests `recovery::contraction`, and the engine's that moves after every superstep | Met |
| `--min-weight`, `--sizes`, `--initial`, binary ids, and no pairs | The tests `programs::components`, and the examples of `docs/deduplicate.md` | Met |

Unpacking Parquet's 64-bit differences in groups (`283c2fd0`) is all that was done for wide ids; that loop had 3% of the samples. Half of their extra cost is the
kernel's, for twice the bytes in files, scratch and sockets. Most of the rest is that sparse ids must be sorted and searched, where dense ones take a bitmap.

[The run on separate machines](lean.md) has its own page. Its last superstep took 152 s, where one worker alone takes a few for such a share. The cause was not traced.
One suspect is that requests are batched for each run of 65,536 vertices, which leaves about nine in a batch when there are 5,700 partitions.
