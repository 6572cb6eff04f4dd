# Testing the replacement of connections

**Problem.** A link that survives its connections can repeat bytes or leave some out, and only when a connection ends at
the wrong byte. The simulator's links were a model that passed whole frames, so it could show neither.

## The simulator

It now runs the shipped `Link`, `Dialler` and `Budget` over byte streams. A faulty connection is reset, stalls for good or
delivers late after a random number of bytes, so the fault falls anywhere in a segment or a frame. Half of the otherwise calm
runs have such connections, and they may not roll back. Some runs cut writes into pieces, and some have 60 bytes of standing
credit, so that most frames wait for a grant.

Seeds 1,000,000 to 1,049,999 passed when this was written. They replaced 9,553 connections in mid-frame, 1,272 more within the same
frame again, and 2,753 during a checkpoint, and 6,272 old connections delivered late.

| Processor time, debug build, busy machine | Model of a link | Shipped link | With lazy ticks |
|---|---|---|---|
| 2,000 small seeds | 27 s | 30 s | not used |
| One seed on 1,500 workers | 56 s | 146 s | 98 s |

On a wide cluster the links therefore tick lazily: they ping and acknowledge about three times in a failure timeout, as the
model did. What remains is the cost of encoding and keeping each frame, and its profile is flat.

## Real processes

The network of the fault tests delivers half of a data frame and then closes, stalls or holds the rest until somebody dials
again. The first version of the test with two replacements passed with a replay planted. The likely reason is that a sender which
reads its peer's first header before it writes has nothing to repeat. The network now holds that header back, and the test fails
as it should.

## Planted bugs

| Bug | Simulator, of 500 seeds | Tests on real processes, of 7 |
|---|---|---|
| `link-replays-what-had-arrived` | 17 fail | 7 fail |
| `link-leaves-a-gap` | 22 fail | 7 fail, most by running out of time |

After a gap the receiver is usually waiting for the rest of a frame that has no more, so that bug mostly shows as a hang.
