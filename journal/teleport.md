# An error that counts once, and a length for each value

**Problem.** On [16 machines](sixteen-machines.md) a superstep took about 0.3 s plus its bytes at 215 MB/s, so bytes were three quarters of the supersteps' time.
The bound gave each of 51 supersteps a 51st of the error, because relative errors can add up along a path.

**Choice.** An absolute error that is a small share of PageRank's teleport term does not add up, as [`rounding.rs`](../crates/engine/src/coding/rounding.rs) proves.
Most sums that cross the network are one edge's share of a small rank, and far below that term. So a program may declare `teleport`, and a constant is added to each sum before it is rounded.
That makes the sums' changes differ more in size, so an exponential Golomb code replaces the Rice code. Trends now fill all the bits that rounding frees, and the ratio has 16 bits.

## What each gains

We recorded the sums of 50 iterations, and ran the coder on them in batches of 4,096. These are mean bits a value. The first three graphs have the mirrors that joined copies of them would have.

| | Our `web20` | The yardstick's `web20` | Copies of `cnr-2000` | `cnr-2000` |
|---|--:|--:|--:|--:|
| `880f9b78` | 18.1 | 11.5 | 21.5 | 17.3 |
| The Golomb code and finer trends | 15.9 | 11.1 | 20.4 | 16.3 |
| And `teleport`, on 100 machines | 15.0 | 10.6 | 19.9 | 16.3 |
| On 16 machines | 13.0 | 9.3 | 18.5 | 15.3 |
| On 8 machines | 12.2 | 8.8 | 17.5 | 14.6 |

A vertex's absolute error is shared among all machines that might send to it, so the gain shrinks as the cluster grows. Beyond about 200 machines it turns into a loss of under one bit.
Encoding takes 3.7 ns a value in place of 3.0, and decoding 2.1 in place of 1.9, on a busy machine. A copy and a scalar pass before the encoder are gone in return.

## Options that lost

These were simulated on the same sums, or reasoned about, and not built into the engine.

- **A quarter or an eighth of the error for the relative part** was no better than half on any graph but our own crawl.
- **A predictor of order 2** saves 6% on generated crawls and 1% on the real one, and one of order 6 saves 11 and 7%. Both need more memory for each mirror.
- **A length of two or three bits for each value** takes 0.4 to 1.7 bits more than the Golomb code.
- **Joining the code's strings in pairs with vector instructions** encoded no faster than writing them one by one.
- **An error relative to each mirror's first value** counts `1 / (1 - d)` times, and would save about four bits on any number of machines. But a recovery does not know those values,
  and an error relative to later ones must be shared among the attempts.
- **Fewer bits in early supersteps, with a check afterwards.** A vertex can work out its own bound from a moving average of its ranks. But a job that failed the check would have to start over.

## What is left

- A vertex on 100 machines hears from only a few of them. If owners told the relays that count, as they tell them of sinks, a simulation saves another 14 to 17% on generated crawls and 8% on the real one.
  On 16 machines it saves 6 to 8%. It needs a byte for each mirror at both ends, and a round in every plan.
- A worker without histories still sends 35 bits a value, down from 41. Sending sums of the senders' changes would need memory only for each vertex, and take about 22.
  But those sums cancel, so the bound would need a new proof.
