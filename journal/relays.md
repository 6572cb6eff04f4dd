# Relays: exchange by row and column

**Problem.** With a link to every peer, a superstep costs each worker a frame for every other, however
little it has to say. The design study timed an empty exchange on 400 machines at 218 ms, against 35 ms
by row and column. It also means a million sockets on 1,000 workers, made anew in every attempt.

**The shape.** Rank `r` stands in row `r % rows`, where `rows` is the power of two nearest to the square
root. A frame goes along its row, then across. Three things were weighed:

- *Rows of consecutive ranks*, the textbook layout. Losing one worker then moves every later row's border,
  and nearly all members get new neighbours. Links that have been idle can be slow to wake, and recovery is
  the worst time for that. With dealt rows, and the last rank moving into the hole, a loss calls for fewer
  than 32 new links besides those of the one member that moves.
- *A last row with gaps*, for counts that are no product. Its members' notes then reach no relay in the
  missing columns, which needs a third leg. Rows whose lengths differ by one do not: each has all its
  members' notes, and one of them stands in for the gap.
- *A tree for the barrier*, beside the grid for data. The study has it at 16 ms against 35 on 400 machines.
  But a member must also know that its frames have all come, which the last frame on each link tells for
  nothing; a tree would need counts for each pair, or a second pass. It was not built.

Direct exchange is the same code with one row. Each link serves one leg, and the second leg never waits for
the first, so a relay that stops reading when its queue is full cannot deadlock.

**Passing on, or combining.** Commit 901738f relays every frame unread; df057ea folds a row's values again
at the relay, by a second level of the plan. Bytes on links for each edge in a PageRank superstep:

| | Direct | Relayed unread | Combined at the relay |
|---|---|---|---|
| `web24`, 64 workers | 0.63 | 1.11 | 0.92 |
| `kron24`, 64 | 1.71 | 2.93 | 2.09 |
| `web24`, 256 | 0.85 | 1.54 | 1.24 |
| `kron24`, 256 | 3.27 | 6.05 | 4.06 |

Combining costs about 0.3 to 0.4 ns of processor for each edge of the graph (64 workers), and four bytes of
memory for each value relayed. It saves 0.2 to 0.8 bytes an edge there, which at 100 MB/s a machine are
2 to 8 ns. It stays. The shuffle and addressed messages are still relayed unread.

**Where to switch.** The doctor on separate one-core machines, mean ms, direct / relayed unread:

| Workers | Barrier | 1 MB a worker | 30 MB a worker | A PageRank superstep |
|--:|--:|--:|--:|--:|
| 4 | 0.9 / 1.5 | | | |
| 16 | 3.9 / 5.8 | | 316 / 510 | |
| 64 | 15 / 6.1 | | 465 / 775 (44 MB) | 1,360 / 1,650 (71M edges each) |
| 128 | 55 / 11 | 76 / 51 | 470 / 852 | |
| 256 | 125 / 19 | 168 / 139 | 631 / 708 | 256 / 88 (1M edges each) |
| 974 | not run / 45 to 59 | | | not run / 92 (0.3M edges each) |

So light supersteps want relays from somewhere below 64 workers, and heavy ones not until about 256. The engine
switches above 64: there the heavy job still gains a fifth by going direct, and beyond it a light one loses
three times (on 256; a bare barrier five to seven), while a heavy one would keep hundreds of links a worker for a gain that shrinks to nothing.
A heavy job on 65 to 200 workers may do better with `--exchange direct`. Choosing by the input's size [came later](machines.md).

**What failed.**

- On four separate machines workers were idle for 40% of a superstep, and I blamed the order of work: all
  stripes for peers first, and nobody tending the sockets during the rest. Commit 4ae98c8 folds a worker's
  own stripes whenever its links are backed up. On a loopback limited to 2, 3.5 and 9 Gbit/s it changed
  nothing (6.7 and 6.7 s before, 6.7 and 7.1 after; 4.1 and 4.4, 4.4 and 4.2; 2.6 and 2.4, 2.3 and 2.7).
  The kernel's buffers already gave the overlap. The idleness was the machines: on equal edges the four
  computed for 122, 158, 165 and 210 ms.
- With 1,000 workers on `web24` the profile was all bookkeeping: 16,000 partitions made 16,000 parcels of
  two values each. The cure was fewer partitions for wide, thin jobs, not a faster parcel.

**What is left.** A dense superstep takes 1.32 to 1.53 times the slowest worker's computing plus the bare
exchange (`runs-on-separate-machines.md`). The slowest machines are busy throughout, so no order of work can help; they need
less of it. Dealing partitions by measured speed might save a quarter, by the gap between the slowest and the mean
machine. It was not built: it costs a rollback, a host's share changes from minute to minute, and PageRank's
last bits would then differ between two runs without faults.

**The cost on one machine.** 729fe1c against db352f3 on 16 pinned workers, 50 iterations, alternately. On a Xeon,
medians of four: `web24` 3.10 and 3.20 s, `kron24` 3.70 and 3.78. On a noisy EPYC with fresh seeds: a web graph 8.3
to 9.2 and 8.8 to 9.9; with three losses 15.9 to 17.0 and 16.8 to 17.9; a power-law graph 21.9 to 25.0 and 21.0 to
24.8; a road graph's 2,055 supersteps 2.4 to 2.9 and 2.3 to 2.8. So perhaps 3 to 6%, which was not traced.
