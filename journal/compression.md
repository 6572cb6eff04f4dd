# Sending a quarter of the bytes

**Problem.** At full size a superstep computed for 0.6 s and spent 3 s or more moving raw `f64` values, although each differs
little from the one before it in the same slot.

**Choice.** Both ends of a run of slots keep its last values. A parcel carries the differences of the bits, packed in groups of 32
at the width of the largest, with a mask that drops differences equal to the one before. A program that declares a relative error has its sums
rounded first. [The users' page](../docs/compression.md) has the rules, and [`rounding.rs`](../crates/engine/src/coding/rounding.rs) the bound.

## Which coding

We recorded every value that two of 16 workers received in 50 iterations, and coded them offline. These are mean bits a value, against 64. All rows but the
first are rounded to 36 bits of mantissa. `cnr-2000` is a real crawl, and `cnr83` is 83 joined copies of it.

| Coding | Kept for each slot | `web24` | `kron24` | `cnr83` | `cnr-2000` |
|---|--:|--:|--:|--:|--:|
| Difference, packed by 32, not rounded | 8 bytes | 29.2 | 13.7 | 44.2 | 43.5 |
| The same, rounded | 8 | 14.5 | 7.4 | 28.2 | 27.5 |
| Packed by 8 | 8 | 14.3 | 7.9 | 28.0 | 27.9 |
| Packed by 32, as offsets from the group's least | 8 | 14.7 | 7.7 | 28.0 | 22.6 |
| **Packed by 32, with a mask of repeats** | 8 | **14.4** | **7.4** | **26.0** | **15.2** |
| Repeats, and a length for each value | 8 | 16.2 | 8.9 | 28.3 | 16.5 |
| Repeats, and an ideal entropy code of the lengths | 8 | 13.0 | 6.9 | 24.9 | 14.2 |
| Mask of repeats, predicted from the last change | 16 | 12.8 | 7.2 | 24.7 | 13.3 |
| The same from the last two changes | 24 | 12.0 | 7.2 | 22.9 | 12.9 |

**The mask is what a real crawl needs.** An earlier simulation had shown a general numeric compressor reaching 15 bits on `cnr-2000`, at 20 ns a value, and I had put that
down to its entropy coding. The cause is simpler: half of that crawl's values equal their neighbour's, because the pages of a site have the same in-links. A mask gets as much for
about a nanosecond. Joining copies scatters such neighbours, so `cnr83` understates this gain, and generated graphs do not show it at all.

Prediction saves another tenth, for twice the memory and a fit in every superstep. It was simulated and not built, because a larger saving, below, bought no time.

The coder works on encoded messages and knows no types. It therefore serves records and Python programs, and is compiled once.

## What it gains

Seconds for the whole job of 50 iterations, one run each, every answer verified. The first three columns are of `bench/bad-network` with 16 workers on a busy
machine. A link of 200 Mbit/s gives about the full-size run's ratio of network to computing. The last two are of real machines with TLS, before the faster edge loop.

| | `web24`, 200 Mbit/s | `cnr83`, 200 Mbit/s | Bytes an edge and superstep, `web24` | 8 machines, 64 workers: supersteps | 16 one-core machines: supersteps |
|---|--:|--:|--:|--:|--:|
| Not coded | 27.1 | 11.2 | 0.457 | 72.6 | 45.4 (`cfb7f4f`) |
| Lossless | 14.5 | | 0.209 | | |
| **Rounded** | **10.1** | **5.9** | **0.104** | **53.7** | **32.6** |
| Rounded, with sinks pooled | 9.3 | | 0.085 | 53.0 | 32.6 |
| Rounded, on links of 20 Gbit/s | 5.7 | 5.3 | | | |

[At full size](runs-on-separate-machines.md#full-size), a machine now sends 115 MB in a mean superstep in place of 454. Together with the faster edge loop, the median superstep fell from 3.7 s to 1.35.

## Two more savings, which were not kept

**Pooling the sinks** (`27bcd5a`). Until the last update, the ranks of pages that link nowhere matter only as a sum. A program could declare that, owners told their senders which
slots lead to such pages, and those slots travelled as one. That removed 18% of the bytes on `web24` and 5% on `cnr83`. It won 8% of the job on links of 200 Mbit/s, and nothing on real machines.
With the faster edge loop, the supersteps on 16 one-core machines took 21.3 and 20.6 s with it, and 21.0 and 22.1 s without. It also took 8% more memory as built, a round more in each attempt, and
made the `change` on the job page meaningless. Its real gain would be to skip those pages' edges altogether, which needs a program that can change the graph.

**Choosing for each pair of workers whether sources' values or targets' sums cross** was not built. It would move edges to other workers in every attempt, which is the cost that
planning must shed. By the earlier simulation it leaves 87% of the values on a generated crawl, which is less of a saving than pooling's. It leaves 51% on `cnr-2000`, where the mask of repeats
already leaves 55%. And the table bounds what any further saving could win on `cnr83`: links a hundred times as fast took only a tenth off the job.

## When to code

I expected coding to cost time on loopback. It about breaks even: with `--compress always` and `never`, `web24` took 6.6 and 6.8 s, `cnr83` 5.4 and 5.5 s, and scrambled `web24` 14.8 and 15.7 s.
The kernel's copies cost as much as the coder does. So `auto` needs no fine judgement. It always codes between machines, where even a very fast link loses little. Within a machine it would only
add 5 to 23% of memory, so there it waits for three supersteps in which the links were slow. A run of slots whose values do not shrink, as those of `checksum`, is tried twice in 18 supersteps.

The histories belong to the plan. A replaced connection does not concern them, because the link delivers each frame once. A rollback makes a new plan, which costs one superstep of nearly full values.
A checksum of the decoded values would end the attempt if the two ends ever disagreed.

At first the histories came before the index of edges when memory was short. But a program can turn out to need that index in the middle of a superstep, and would then have failed a job that
runs without compression. The index now comes first.

## The bound, and `--tolerance`

The error is shared equally among the supersteps that the program announces, and later ones are not rounded, so a wrong announcement cannot break the bound. Without an announcement,
superstep `s` gets `32 / ((32 + s)(33 + s))` of it. That costs two bits at superstep 50, and less before.

A chain below a hub does not strain the bound by itself, since its errors have random signs. The test makes them all one way, with a damping so close to 1 that rounding undoes every update.
A thousand supersteps then come within a factor of five of the declared 5e-10. On `web24` the worst rank is off by about 1e-11.

With `--tolerance` I first meant to round to a small share of the tolerance. But the job stops by comparing a sum with a threshold, and for any error there is a graph on which that moves the stop by one
update, which changes ranks by about the tolerance. No number of bits holds on every graph, so such a job is coded without loss.

## Halving the bytes again

These are exact megabytes between machines, for 50 iterations on `generated:web?scale=26` with 16 workers under 4 machine names. Each row adds to those above it.
The seconds are of all supersteps on a quiet machine whose links cost only processor time, as the median and range of three alternating runs.

| | MB | Its own gain | Seconds |
|---|--:|--:|--:|
| `8565f6d` | 11,499 | | 18.4 (18.2-21.9) |
| 35 bits in place of 37 | 10,586 | 8% | 17.6 (17.5-19.6) |
| [Sinks lumped](sinks.md) | 8,081 | 24% | 14.6 (14.3-16.9) |
| [Shared memory](shared-memory.md) | 8,081 | | 13.7 (13.4-15.2) |
| Prediction from the last change | 6,817 | 16% | 13.5 (13.4-14.5) |
| A Rice code | 6,466 | 5% | 13.8 (13.7-14.0) |

**The two bits.** The budget counted two roundings wherever there were relays, but `auto` codes nothing within a row that is one machine. That gave one bit. The other came from
declaring 8.5e-10 in place of 5e-10. Messages spend seven eighths of that, which is 7.44e-10 against the 7.42e-10 that 51 roundings to 35 bits can come to.

**Prediction takes no memory.** The plan had been two earlier changes as floats, which doubles the histories. But rounding leaves a history's low 17 bits free, and 12 of them hold the last change
to within 2%, which is finer than the prediction is anyway. In a simulation on `web20`, one change saved 11% and two saved 17%. Neither saves anything in the first eight supersteps, which are the
ones that wait for the network, so the second was not built.

**The Rice code** keeps a group's 32 unary quotients in one word, so that it decodes with one instruction for each. It is used only for groups of 12 bits or more, since narrower supersteps are bound by
the processor. An exponential Golomb code for every group saved 8% in the same simulation.

**A history's first parcel** is coded as offsets, since its changes from zero took every bit of the exponent. Its own gain was not measured, and it is in all rows below but the first.

### Other graphs

These have the same 16 workers, 4 machine names and 50 iterations. The runs were timed and not verified; smaller copies of `cnr-2000` were.

| | `cnr83` | `web24` with hashed ids | `kron24` |
|---|--:|--:|--:|
| MB between machines, `8565f6d` | 386 | 4,255 | 1,834 |
| With 35 bits | 361 | 3,899 | 1,794 |
| And sinks lumped | 338 | 2,954 | 1,794 |
| And prediction | 312 | 2,488 | 1,779 |
| And the Rice code | 297 | 2,364 | 1,769 |
| Seconds of supersteps, `8565f6d` | 3.10 (2.74-3.41) | 7.56 (7.47-7.94) | 4.54 (4.23-4.71) |
| With all those and shared memory | 2.76 (2.66-2.81) | 5.25 (4.82-5.29) | 4.03 (3.81-4.15) |

So the generated crawl does flatter these changes: the real one saves 23%, against 44%. `kron24` saves 4%, probably because most of its bytes are hubs' messages.

## What is left

- In superstep 0 most slots hold `1 / (N * degree)` for one edge, so a small dictionary should save about 6% of a crawl's bytes.
- Hubs' messages travel with the barrier and were not coded until [later](superstep-roofline.md).
- Messages to single ids, and those of quiet or settling supersteps, have no slots and are not coded.
- Real crawls converge slowly, so a longer job on one does not get cheaper as a generated graph's does.
