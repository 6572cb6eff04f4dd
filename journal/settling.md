# Settling: hundreds of supersteps on roads

## The problem

Strict `sssp` on `road24` took 4,131 supersteps and 4.8 s, and sent along each edge 3.4 times. A superstep moves news
one edge, so their number grows with the graph's width, and so does the share of news that is later corrected.

All figures here are from 16 workers of one thread on a shared Xeon, single runs unless a range is given; differences
under 15% are noise. `runs-on-one-machine.md` has the runs on a quiet machine. *Visits* are messages over edges.

## What a program declares

`Delivery::AnyOrder`, a `priority` for each message, and optionally `is_superseded`.

- The engine cannot see into a value, so without that last one every message to a settled vertex is queued and costs a
  call. With it `road24` takes 0.27 to 0.35 s, without it 0.43 to 0.50 s (three runs each, by turns). That bought it a place in the trait.
- Such a program may send only to all neighbours. Sending by id would need a directory once vertices are renumbered
  ([regions](regions.md)), and nothing asked for it. It is refused at compile time rather than quietly run strict.

## A second engine, not a mode of the first

The strict engine folds along rows *by target*, which is what makes a busy superstep fast, and is of no use for following
one vertex's edges. Its index by sender gives ids, and turning each into a place would cost a search for every edge. So a
settling job builds its own edges by sender, with places for targets: 0.1 s and 12 bytes an edge on `road24`. The two share
the plan, the tally of messages, the note at the barrier and the frame of a snapshot.

Each thread settles a *district* alone, and treats other threads as it does other workers. No lock or atomic is needed,
and 4 workers of 4 threads have the borders of 16 of one.

## The queue

Buckets of a fixed width need a scale, and weights over 18 decades have none. A radix heap on the bits of the priority
needs none, and gives out small batches whose edges can be fetched together. It was the only one built: it is 10% of the
settling time, and the rest is waiting for memory.

| Tried against the waits | `road24` compute, s |
|---|---|
| Prefetching a batch's edges | 0.46 to 0.56 |
| And huge pages for the district's arrays (kept) | 0.42 to 0.46 |
| And prefetching the targets' values too (dropped) | 0.41 to 0.44, against 0.41 to 0.48 |

I had switched huge pages off for the whole executor, because they did nothing for PageRank. A front is different: it
touches a new page of five arrays in each row of the grid.

## Keeping the workers busy

With a run of id ranges each, workers were busy for 0.18 s of 0.43: the front reaches only some of them. So the ranges are
*woven*, and a worker gets stretches that lie far apart. More stretches balance better, and add borders.

| Stretches a worker | From the centre: supersteps, s, visits | From a corner |
|---|---|---|
| 1 | 91, 0.41 to 0.48, 1.01 | 101, 0.41, 1.04 |
| **2** | 78, 0.34, 1.03 | 96, 0.32, 1.10 |
| 4 | 85, 0.32, 1.07 | 153, 0.34, 1.23 |
| 8 | 145, 0.35 to 0.40, 1.26 | 252, 0.45, 1.41 |
| 16 | 248, 0.40 to 0.43, 1.40 | 470, 0.48, 1.50 |

## The limit

It moves by a stride, which grows while supersteps are too small to pay for their barrier, and shrinks when much work is
redone or one district does too much at once. Work is counted, not timed, so a run repeats and tests can bound its supersteps.
The price is that a barrier's cost is a constant, right for one machine and too low for a slow network. A second floor,
relative to the district's size, covers large graphs.

I expected to spend long on the constants. They hardly matter. Supersteps, with one changed at a time:

| | `road24` | from a corner | zero weights, 4M vertices | 18 decades, 4M |
|---|---|---|---|---|
| As chosen | 78 | 96 | 157 | 246 |
| Lead of 2 or 8 strides, not 4 | 90, 70 | 114, 87 | 157, 151 | 240, 283 |
| Barrier at 2,000 or 8,000, not 4,000 | 81, 79 | 101, 94 | 181, 139 | 306, 198 |
| Rework 8–15% or 25–40%, not 15–25% | 79, 76 | 105, 93 | 159, 153 | 290, 235 |
| Fullness 0.12 or 0.5, not 0.25 | 127, 61 | 143, 89 | 166, 147 | 303, 243 |

`road24` took 0.29 to 0.39 s in all of them.

**A wrong fix.** With scrambled ids and no regions, nearly every edge is a border, so supersteps stay small however long the
stride is. It grew without end, and `road18` took 31 visits where strict supersteps take 3.4. So I let it shrink whenever most
recent work was rework (d138ec9). That was far worse: a late correction that sweeps a settled area is all rework at any stride,
so the stride fell to nothing, and a scrambled grid of 56 million vertices took 191,818 supersteps. The graphs that I had tuned on
all missed it. Now a small superstep always doubles the stride, and that grid takes 168. A graph that is all
borders does not settle at all.

The floor on a superstep's size trades supersteps for rework where weights are hard. With 16M vertices and weights over 18 decades:

| Floor, as a share of the allowance | In row order: supersteps, s, visits | Scrambled, with regions |
|---|---|---|
| 0.03 | 255, 0.53, 1.39 | 645, 0.75, 2.08 |
| 0.06 | 199, 0.58, 1.47 | 491, 0.86, 3.02 |
| 0.1 | 160, 0.66, 1.70 | 426, 1.32, 4.59 |

It is 0.05, since barriers cost more between machines than on one.

## What `sssp` on roads never showed

- **Vertices that stay awake starved the rest.** Their calls counted towards a superstep's allowance, so with more than 64,000
  of them in a sparse district no message was ever delivered. They are now counted apart, and do not tune the limit either.
- **The stride could stay at 0.** It began with the first rise of the lowest priority, which never comes if a vertex repeats
  its message in every superstep. The lowest message that is held back now serves instead.
- **Frames that come in were reckoned to be as many as go out.** With 120 workers whose edges all lead to the same 100,000
  vertices, one worker peaked at 164 MiB under `--memory 110MiB`. The plan now counts what all can send to each, and that job
  is refused. It counts a member once, so [a member combines what its threads send](bugs/settling-inbox-passes-the-limit.md).

## Where it does not pay

| | Settling: supersteps, compute s, load s, MiB a worker | Strict |
|---|---|---|
| `kron24`, no weights | 9, 1.1 to 1.5, 4.3 to 5.2, 500 | 9, 0.6 to 0.7, 2.9, 288 |
| `kron22`, weights 1 to 255 | 18, 0.68, 1.6, 144 | 14, 0.37 to 0.49, 0.8 to 1.1, 90 |
| `web24` | 14, 1.1 to 1.2, 3.1 to 3.6, 478 | 16, 1.0 to 1.2, 2.0 to 2.6, 283 |

A small world has few supersteps to save, and passes over rows beat a queue. Where three quarters of the edges leave
their partitions, and so wait for the barrier anyway, the engine now keeps to strict supersteps; d138ec9 settled there too. That covers both
Kronecker graphs, and a scrambled `road24` without regions, which took 15 s settling. A crawl still settles, and pays for it in load and memory: it may have long tails, and nothing known before
the first superstep tells. Starting strict and changing over after some dozens of supersteps would have both; it was not built.
