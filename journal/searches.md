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
