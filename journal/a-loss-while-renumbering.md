# A loss during the search for communities

**The problem.** On 100 machines the search took 246 s, and any loss began it again (K47). So could a worker that joined. The aim is that a loss halfway repeats at most a quarter of it.
The ids must not depend on losses, since a partition that is built again has to fit the checkpoints.

| Seconds on eight separate machines, with 5.6 billion links | Takes | Done by then |
|---|--:|--:|
| Find the popular vertices | 1.7 | 2% |
| Sample the links | 15.8 | 23% |
| Subscribe, enrol and make the ballots | 10.4 | 37% |
| Six sweeps | 11.4 | 52% |
| Move the edges to their sections | 18.0 | 76% |
| Number the sections, and settle the ids | 18.3 | 100% |

## The options

| Option | What it costs without a loss, at full size | Verdict |
|---|---|---|
| Code the moved and the numbered sections, as partitions are | 9 bytes a link, or over 40 s | Too dear |
| Take whatever labels the survivors have, since any labels are right | Nothing | The ids would depend on the loss, so a later rebuild would not fit the checkpoints |
| Let the lost homes vote again against a log of the news | 3 bytes an edge of memory | Each survivor would also have to keep its links' targets, and roll its ballots back to one turn |
| Code only the final labels, with their fingerprints | 8 bytes a voter, once | A loss just before halfway would repeat half |
| **Code the labels alone, several times** | 3 bytes a voter, or 10 GB and 0.7 s each time | Built |
| **Let survivors keep what the two large steps have brought them** | Memory that is free anyway | Built |

## What is built

Paths are under `crates/executor/src/load/renumber/communities/`.

- **Marks** (`marks.rs`). Between two sweeps, all ballots follow from the voters' labels. So a search that begins with those as its first labels goes on exactly as it would have. The labels are coded after the second and the fourth sweep, and at the end.
  They are in the order of their fingerprints, which need not be kept, because the next attempt finds the same voters. A mark takes one round, and the owner holds a fragment itself.
- **Asking again.** Answers travel by position, so the lost splits have to ask for their labels anew. No new protocol was needed: the sampling runs as ever, but each run that is not wanted becomes one loop, which makes a voter and a query but no link.
- **Finished steps** (`finished.rs`). A member keeps the sampled runs of its homes until the labels are final, and its sections until the shuffle is over. The next attempt goes through the spools again, but sends only what the lost homes had.
  A section is used only if a hash of all labels matches. All this is dropped before memory is refused. It is not kept where the search uses pages, nor with strings, a sieve or repeats, whose earlier stages need that memory.
- **Joiners** (`control/src/job/moves/loading.rs`) restart no attempt that has begun to renumber. They get their share by a move after the load.

## What it gains

One of 16 members was lost in a test, on 360,000 links in 64 homes. The figures are percentages of the bytes that a whole search sends. Before, all that had been sent was sent again.

| Sent before the loss | 10 | 20 | 30 | 40 | 45 | 50 | 60 | 70 | 80 | 85 | 95 | 100 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Sent twice | 8 | 10 | 20 | 30 | 23 | 13 | 24 | 32 | 42 | 48 | 28 | 32 |

**Halfway it meets the aim, and late in the move it does not.** By the first table, a loss in the last sweeps repeats about 22% of the time, and one at the end of the move about 30%. Those two are estimates.
The marks alone would repeat 37% and more in the sweeps, which is why the runs are kept too. The sections alone take a loss at the end from an estimated 60% to 32.

**On eight separate machines,** one was killed just after the first mark, 29 s into a search of 74. The other seven were back at that mark after about 21 s, which includes reading the lost splits.
That is a quarter of the 85 s that a whole search should take on seven. The load took 133 s, against 104 without the loss. Each is one run.

**The cost.** The three marks took 0.2 s of a search of 13.1 s, on eight workers that were named as four machines, in a test build on a busy host. The kept runs take about 3 bytes an edge during the sweeps, and the sections' names about 1.4 until the shuffle ends.

**A wrong guess.** The first test counted work as the progress bar does. That gives the steps between the sampling and the sweeps 40% where they take 14, so it hid most of what keeping the runs gains.

## What is left

1. **The move is one step,** and a loss in it repeats all that it had done. It could go in waves by the splits' numbers, as [the shuffle](loading-at-width.md) does. Each wave would add a barrier's tail and a short batch for every pair of a lot and a section.
2. **A loss during the build or the coding** keeps only the labels, since the sections are freed for the builders. It repeats about half of the search.
3. **Rows in no order** are grouped again, and their links and sections kept as any others are.
4. **Regions and the sort of strings** keep nothing.
