# Parquet's other encodings

Parquet with delta or byte-stream-split encodings and zstd should load no slower than text. Spark's version 2 pages, DuckDB's
`PARQUET_VERSION v2` and `lockstep generate` write the first, and pyarrow writes either on request. The `parquet` crate's decoders
read all of them already, but some took twice as long as text.

Files were written by pyarrow 27, DuckDB 2.0.1, Polars 2.2 and Spark 4.3, all with zstd. *Sorted* rows are `web24`'s own, and
*shuffled* rows are drawn from the whole graph in no order. String ids are URLs of about 37 bytes that were made from its numbers.
The machine, an AMD EPYC, was busy with other work: one file's time on one thread varied by up to 1.7 times between runs.

## What the profiles showed

- `BYTE_STREAM_SPLIT`: half of the time was the library's loop that moves one byte at a time.
- Strings: the library gives each one as a counted reference. Counting, and for `DELTA_BYTE_ARRAY` two allocations for each string,
  took a quarter to a half of the time.
- `DELTA_BINARY_PACKED` was already as fast as text.
- Dictionary and plain pages: zstd took 30% to 65%, because it finds a short match in nearly every number.

## Options

| Option | Outcome |
|---|---|
| The library's Arrow reader, which puts strings in one buffer | Not built. It brings in the Arrow crates, and shares the slow loop for byte streams. |
| Rewriting a byte-stream page as a plain one for the library | Not built. It copies each page again, and does nothing for strings. |
| **Decoding values ourselves, from the pages that the library has checked and decompressed** | Kept. One cursor over the pages serves numbers and strings, and writes straight into the batch. |

Our own decoders can also ask for a string's number once for each dictionary entry, and once for a run of equal sources.
The library still decodes outputs that are read back, and floats in `ALP`, which the first version of this change refused by oversight.
A nullable column whose definition levels are in the deprecated `BIT_PACKED` encoding is now refused. None of the four writers makes one.
parquet-mr declares that encoding only for required columns, which have no levels and are read as before.

## One thread

Nanoseconds an edge for 8.4M edges, or 4M with weights or strings, before and after, the best of at least twenty trials of
`cargo run --release -p lockstep-formats --example time_reading -- URL [--weights] [--strings]`. For strings that includes a hash
of each string whose number is asked for. Text is plain; compressed with zstd it takes 24.

| Ids | Sorted | Shuffled |
|---|--:|--:|
| Text | 5.2 | 5.7 |
| Delta, 64 bits, nullable, version 2 pages | 5.9 → 4.4 | 5.0 → 5.0 |
| Delta, 64 bits, required, version 1 pages | 6.0 → 3.8 | 6.9 → 3.7 |
| Delta, 32 bits | 4.8 → 3.8 | 8.0 → 6.4 |
| Byte streams, 64 bits, nullable, version 2 pages | 11.8 → 8.5 | 11.3 → 5.6 |
| Byte streams, 64 bits, required, version 1 pages | 15.9 → 6.1 | 11.8 → 5.2 |
| Byte streams, 32 bits | 6.3 → 6.4 | 5.3 → 5.7 |
| DuckDB, version 2: a dictionary or deltas | 11.9 → 6.3 | 5.2 → 5.0 |
| Spark, version 2: a dictionary or deltas | 9.8 → 6.9 | 7.1 → 4.7 |
| pyarrow's default: a dictionary, then plain | 12.6 → 11.3 | 21.3 → 20.6 |
| Polars' default | 14.3 → 11.6 | 39.5 → 39.4 |
| Spark's default, version 1 | 14.6 → 20.7 | 25.5 → 24.0 |
| **With 64-bit float weights** | | |
| Text | 46 | 52 |
| Delta ids, and weights as byte streams | 12.3 → 8.5 | 20.0 → 10.0 |
| Spark, version 2: plain weights | 19.4 → 25.9 | 19.3 → 16.7 |
| **Strings** | | |
| Text | 96 | 102 |
| `DELTA_BYTE_ARRAY` | 209 → 38 | 247 → 70 |
| `DELTA_LENGTH_BYTE_ARRAY` | 116 → 62 | 150 → 102 |
| A dictionary, then plain | 126 → 61 | 159 → 85 |
| Spark, version 2 | 335 → 41 | 248 → 79 |

Two of Spark's sorted files look slower than before. Timed again by themselves, they took 15.8 → 16.5 and 19.9 → 20.3, which is within the noise.

## The whole load

`seconds.load` on 16 workers of one thread, before and after, alternately, as medians of three or four. The files are pyarrow's.

| `web24`, 268M edges | Sorted | Shuffled |
|---|--:|--:|
| Text | 1.51 → 1.48 | 2.15 → 2.17 |
| Delta, 64 bits | 1.51 → 1.51 | 2.45 → 2.24 |
| Byte streams, 64 bits | 1.75 → 1.66 | 2.43 → 2.21 |
| A dictionary, then plain | 1.82 → 1.82 | 2.91 → 2.96 |

| An eighth of it with string ids, one run each | Sorted | Shuffled |
|---|--:|--:|
| Text | 1.78 (before) | 7.76 → 7.38 |
| `DELTA_BYTE_ARRAY` | 2.74 → 1.38 | 8.84 → 6.83 |
| `DELTA_LENGTH_BYTE_ARRAY` | 1.85 → 1.73 | 7.51 → 7.45 |
| A dictionary, then plain | 1.91 → 1.67 | 7.55 → 8.29 |

With numbers for ids, deltas and shuffled byte streams are within about 3% of text. **Sorted byte streams miss by 12%, and dictionaries by 23% to 36%.** What is left
of both is mostly zstd itself. In the profile of the sorted load, its sequence decoder alone took 1.0 s of processor time for byte streams and
1.9 s for dictionaries, where parsing the text took 0.9 s. Joining the byte streams now takes 0.3 s.

## How the decoders were checked

Beyond the tests, 5,460 random files from pyarrow, DuckDB and Polars were read whole and in seven splits, and every id and weight equalled what
had been written. They varied the integer type, extreme values, nulls, encoding, codec, page version and page size. The flat columns of the
Parquet project's own sample files, where we accept them, gave what pyarrow reads. Of 120 of the random files, the library's decoders refused three
that DuckDB had written with deltas. Ours read them correctly.

## A wrong guess

That one loop for all widths would unpack deltas clearly faster than the library. It did not (`5818d39`): it was 45% of the profile, where the
library's three steps had been 40%. Unpacking eight numbers at a time, with the width a constant, gave the gain above.
