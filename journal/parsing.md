# Reading edges

Reading is the first phase of the main job: a one-thread worker parses about 17M lines before anything
else can start. The aim was 6 ns a line, reading included, without ever misreading or skipping an edge.

Figures are ns an edge on one thread, files in the page cache, the best of five trials of
`cargo run --release -p lockstep-formats --example time_reading -- URL`, on the first four files of each
graph (17M edges for `web24` and `kron24`). The machine, a 2.3 GHz Xeon with AVX-512, was in use for other
work, so gaps under 15% are noise. A range spans two runs.

## Text

| Parser | `web24` | `kron24` | Random 64-bit ids | `road24` with weights | 17-digit weights |
|---|---|---|---|---|---|
| General: fields, quotes, comments | 78 | 91 | 144 | 114 | 172 |
| Portable: a digit at a time | 25 | 33 | 60 | 26 | 189 |
| AVX2: a line at a time | 7.8-9.9 | 8.4-9.7 | 18-21 | 13-16 | 54-59 |
| AVX2 with a leaner loop for short pairs (dropped) | 7.4 | 7.6 | | | |
| AVX-512: four lines at a time | 5.5-6.1 | 6.0 | 11-13 | as AVX2 | as AVX2 |

About 2 ns of each figure for short lines is the kernel's copy. The general parser defines the format and
makes every error; a faster one either takes a line or passes it on, and all are fuzzed against it. Four
bugs planted in the vector parsers (two in range checks, a missed carriage return, a weight rounded
twice) were each caught by those tests.

Wrong guesses:
- That AVX2 would be enough. Even the lean loop compiled to about 55 instructions a line, so it gave way
  to AVX-512, which spends its instructions on eight ids at once.
- That `#[inline]` would flatten the AVX2 parser. It stayed a call for each line until caller and callee
  enabled exactly the same features: 8.7 and 9.3 before, 7.8 and 8.4 after.

## Where leniency would lose edges

- A header is guessed only if nothing in the first line resembles a number, so `1x 2y` is an error.
- A line has one kind of delimiter. Otherwise `1 2 0,5` has weight 0, and `1,000 2,000` is an edge from 1 to 0.
- A carriage return inside a line is an error. A file with bare CR endings would be one edge with many
  ignored columns.
- A header with well-known names is followed in text as in Parquet, because pandas puts its row number first.
- `--header` does not apply to `--vertices`, where it would drop the first id of a plain list.

## Compressed text and Parquet

gzip costs 52 and zstd 28 on `kron24`, and neither can be split.

| Parquet as written by | `web24` | `kron24` |
|---|---|---|
| pyarrow, uncompressed | 5.4 | 5.5 |
| pyarrow (snappy) | 8.5-8.8 | 17-19 |
| DuckDB (snappy) | 9.3-10 | 17-19 |
| Polars (zstd) | 13 | 28 |
| For comparison, pyarrow reading its own file on one thread | 8.6 | 23 |

We wanted Parquet to be no slower than text. That holds uncompressed, and for random 64-bit ids from DuckDB
(5.2-6.3), but not for the usual snappy files: decompression is 35% to 70% of their profiles. pyarrow's
reader does no better, so we kept the library's decoder, until [other encodings](parquet-encodings.md) proved slow.

A new buffer for each page cost page faults. Reading a small row group once, into a buffer that is reused,
took DuckDB's `kron24` from 24 to 17 and the random ids from 13.5 to 5.2.

Splits take equal shares of a file's rows, not whole row groups, so one huge group loads evenly. A split
that starts inside a group steps over the earlier pages by their headers. From a bucket, that downloads
those pages too.

In 120,000 randomly damaged files the library panicked 32 times, so calls into it are guarded. None of those
files hung or lost a row, but 30% were accepted: without page checksums, which are verified when present,
Parquet cannot tell that a value has changed.

Peak resident memory of the whole timing process, reading from a folder: 5.3 MiB for text, 7.9 MiB for zstd,
10.5 MiB for pyarrow's Parquet.
