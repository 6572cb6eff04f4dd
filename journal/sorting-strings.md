# Sorting string ids by words

**The problem.** URLs in fetch order took about 2,000 ns an edge to load on a busy host. Few strings repeat within a split, so each split sorted about as many strings as it had edges.
In the profile, comparisons and their sorts had 19%, front coding byte by byte 10%, the table 8%, checking UTF-8 3% and page faults about 12%.

| Option | Outcome |
|---|---|
| Route each page and its links to a range of strings first, and number only there | A prototype takes 90 ns an edge for all numbering, and sends 39 to 52 bytes where we send 16. Spools, tables of properties and the forecasts of memory all rest on each split's own numbers. It was **not built** |
| Deal a split's distinct strings to the runs unsorted | It saves the splits' sorts, but loses the front coding on the wire and on scratch. It was not built |
| **Keep the design, and mend each of those costs** | See below |

Strings are now sorted by a radix sort on seven bytes at a time, which skips what a group shares (`strings/order.rs`). Front coding compares words, and a piece of a list keeps its entries where it can.
ASCII is checked with vector instructions. Reading and sorting reuse freed memory. Bytes still decide, and the numbers are the same as before. The changes were not timed apart.

These are the processor seconds, with the kernel's, of a whole job of one update on 8 workers. The input has 16M links between made-up URLs of 64 bytes, in fetch order, as Parquet with zstd.
Old and new took turns, twice, on a host with a load average of 260. The bytes that they send are the same.

| | `923f5424` | Now | Ratio |
|---|--:|--:|--:|
| `web20` | 35.9, 40.7 | 20.2, 24.6 | 0.56, 0.60 |
| 5 copies of cnr-2000 | 30.9, 35.1 | 17.3, 20.0 | 0.56, 0.57 |

**That misses the aim of 0.2,** and I had guessed 0.3. Each split still hashes, sorts and codes most of its strings, and their run does so again, so routing first is the next step.

## Where the rest goes

This is one profile of `web20`, in nanoseconds of processor time an edge, on a host with a load average of 100. A split has 0.7 distinct strings an edge, and the graph 0.06.

| Work | ns |
|---|--:|
| Decompressing, decoding and spooling | about 110 |
| The splits' tables | about 130 |
| Sorting and coding the splits' strings | about 120 |
| Sending them, and numbering them in the runs | 171 |
| Shuffle and build | 69 |

The aim is about 220, and the first and last rows take 180 whatever numbers the strings. So even the prototype that routes pages first, at 90 ns on a quiet host, would come to about a quarter of the time of `923f5424`. It is still the next step, and
**was not built:** it replaces each split's own numbers, on which spools, loops in undirected graphs, subgraphs and tables rest.

- **Sorting each group only when its strings are about to be coded** fetches a string once where it was fetched three or four times. Alone it took 196, 183 and 206 ns a string for 216, 271 and 231 with 700,000 strings, and gained nothing with 95,000.
  A whole job took 14.2, 14.6 and 14.6 s for 14.1, 15.2 and 14.4 without it, and 21.7, 23.5 and 23.0 for `923f5424`. It is in the commit "Sort a split's strings group by group as they are coded", and was reverted. **The ratio stays at about 0.63.**
- **Dealing a split's strings to the runs unsorted** would save the third row. Finding each string's run and coding it twice should cost most of that, and it would send half as many bytes again. That is an estimate, and was not run.
