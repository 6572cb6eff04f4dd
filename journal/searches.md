# Searches whose work and output follow what they reach

## The problem

Every query wrote a row for every vertex: an isochrone of 599 vertices on `road24` wrote 16.6 million rows. A table of distances from 100
sources was 100 jobs, each of which loaded the graph.

## Design

The new options select programs of their own in `crates/programs/src/search`, so plain `sssp` and `bfs` keep their 8 bytes a vertex. They use
two additions to the public trait: `Program::rows`, and `Master::has_messages`, which tells that a phase has come to rest.

- **Targets.** Once all are reached, the farthest of their first distances bounds the search. That needs one report from each target, where the exact bound would keep all targets awake.
- **The nearest source takes two phases.** With one, two distances that differ in the last bit can round to the same further on, and which source a
  vertex gets then depends on the order of messages. The second phase passes the least source along tight edges only, and costs about as much as the first.
- **Each source is a round.** Values and messages carry the round's number, so nothing is cleared between rounds. Searching from all sources at once
  would hold a distance for each source at every vertex, which is 13 GB for 100 sources on `road24`. Rounds hold only the rows that will be written.
  Their price is barriers: many small isochrones each take a few supersteps, and all sources that still wait are called in each.

## Measured

`bench/features --scale 22 --no-verify`: a prepared road graph of 4.2 million vertices, on 16 workers of one thread and a quiet machine. Seconds, as medians of 3 runs at `b015eb9`.

| Search | Compute | Write | Whole command | Rows |
|---|--:|--:|--:|--:|
| Plain, from the middle | 0.13 | 0.07 | 0.35 | 4,161,306 |
| `--max-distance 1000` | 0.04 | 0.05 | 0.26 | 25,444 |
| 100 `--targets` | 0.14 | 0.06 | 0.40 | 100 |
| 100 sources | 0.20 | 0.07 | 0.45 | 4,161,306 |
| The same with `--nearest` | 0.39 | 0.15 | 0.76 | 4,161,306 |
| 100 isochrones by `--each-source` | 0.50 | 0.08 | 0.77 | 1,053,744 |
| A table of 100 by 100 | 28.6 | 0.09 | 28.9 | 10,000 |

The table took a quarter of SciPy's time, which needs 1.1 s for each source.

## Why a later source was slow

A search from a later source sent half as many messages again as the same search alone. These are counts for 20 sources on `road22`.

| | Messages, millions | Supersteps |
|---|--:|--:|
| Before | 371 | 2,327 |
| A wrong guess: delta no longer doubles while nothing is held back | 372 | 2,978 |
| **The queue's floor and the record of who has sent are reset between phases** (`e3ab382c`) | 259 | 1,189 |

The radix heap treats a key below its floor as at the floor, so each later search began in no order. And every sending counted as repeated work, which kept delta small.
Halving a vertex's value to 24 bytes (`9805997b`) saves memory, but no gain in time showed on a busy machine.
In an isochrone, finding each vertex's partition for its id was nearly half of superstep 0. `ac951098` spares that, and was not timed apart.

## The two aims

Both are **missed**. These are seconds on a prepared `road24`, in three runs of `9805997b` on a quiet machine.

| Search | Compute | Write |
|---|---|---|
| Plain, from the middle | 0.43, 0.41, 0.40 | 0.14, 0.15, 0.13 |
| An isochrone of 25,347 vertices | 0.04, 0.06, 0.04 | 0.17, 0.19, 0.15 |
| A table of 100 by 100 | 69.0, 74.2, 66.2 | 0.29, 0.29, 0.27 |

- **An isochrone** computes in a tenth of the whole query's time, but takes 0.38 with its writing. That phase includes the last checkpoint, which saves the value of every vertex,
  reached or not. The next step is to leave that checkpoint out of a job that is quicker to repeat than to save.
- **The table** takes at most 0.16 of SciPy's time, if SciPy takes four times as long as on `road22`; it has no quiet run on `road24`. A search from a random place takes 0.69 s, and keeps
  only the workers along its front busy.

## Several searches at once

Four searches shared each round, with a lane for each in the values and the messages (`271e533a`). These are three alternating runs for 16 sources and 100 targets on a prepared `road24`, on a quiet machine.

| Searches at once | Compute, s | User time, s | Supersteps | Bytes a vertex |
|---|---|---|--:|--:|
| **One** | 10.8, 10.9, 10.9 | 74, 75, 74 | 964 | 40 |
| Four | 12.2, 11.4, 11.5 | 124, 116, 115 | 396 | 88 |

More workers were busy, but each message cost three quarters more, probably in cache misses. A hundred isochrones gained nothing either, so it was removed.
