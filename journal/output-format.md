# Writing parts

Writing is the last phase of the main job, and a part is then synced to a disk or uploaded, so both its
time and its size count. Figures are for a million rows of (ascending id, f64 rank) written to memory on
one thread, the best of nine trials. Dense ids have a gap after every 50; sparse ids are random 64-bit numbers.

| Encoding | Dense: ms | MB | Sparse: ms | MB |
|---|---|---|---|---|
| The Parquet library's defaults (dictionaries, page statistics) | 56 | 20.1 | 58 | 20.1 |
| Plain | 3.7 | 16.0 | 3.6 | 16.0 |
| **Delta ids, plain values** | 7.6 | 8.2 | 8.1 | 13.9 |
| The same, with snappy | 8.8 | 8.0 | 9.9 | 13.9 |
| The same, with zstd | 17 | 7.5 | 22 | 13.4 |
| Delta ids, values split by byte, zstd | 15 | 6.9 | 23 | 12.8 |
| TSV | 29 | 28.5 | 32 | 42.0 |

Delta ids halve a dense part for 4 ms, which pays on any storage slower than 2 GB/s. The best compression
saves a further 16% for twice the time, which pays only below about 180 MB/s, so we left it out. Values that
repeat, such as components, might compress far better; that was not measured.

Only `id` has statistics, so that a query for one vertex can skip most row groups. A row group has 131,072
rows, which is 2 MiB of numbers held in memory.

DuckDB, Polars and pyarrow read a folder of these parts as it is, with an empty part, `_SUCCESS`, ids above
2^63 and a gap of 2^63 between neighbours. A test in `crates/formats` holds that.

In text, a float always has a point or an exponent, or is `inf`, so that a reader which guesses types from the
first rows does not take distances for integers.
