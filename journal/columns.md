# Choosing columns

## The problem

At `cfb7f4f` a table could be read as another graph while the job succeeded. A run of tabs counted as one delimiter, so an
empty cell shifted the columns. Names that were not among three known pairs were ignored, and the first columns were taken.
`verify` shares the reader, so it agreed. We ran ten new tests on that commit, and all ten failed.

## Options

| Option | Why we did or did not take it |
|---|---|
| Sniff types and delimiters from a sample, as DuckDB does | Types cannot tell a source from a target, or a year from a weight |
| Always require `--columns` | It would break every headerless edge list, for which the order is a settled convention |
| Fall back to positions, and print a warning | Nobody reads the warnings of a nightly job that succeeded |
| **Let names decide, use positions only without names, and otherwise refuse** | We chose this. A refusal costs one option, and a wrong graph may never be noticed |

We write 240 random tables with pandas and DuckDB, as CSV, TSV, Parquet, and text with semicolons or spaces. They have empty cells,
quotes, indexes, extra columns and any order. With no options, 144 are read and the rest refused, and none is read differently
from those two programs. With `--columns` and `--quotes`, every table is read unless it has a null id, a line break in a cell, or spaces as its delimiter.

## Where the choice is made

Each file is read by its own header, so the files of a folder may differ in order. The listing reads the first rows of the first
file with the workers' own reader and keeps that choice, and a worker refuses a file that disagrees with it. That catches a
file that `split` has cut, in which only the first piece has the header. What takes more than two files to know is [decided by the listing](one-reading.md).

The coordinator does not know whether a program uses weights. The listing therefore records the weight column for any program, and
an unclear one is refused by the workers of a program that needs it.

## What it costs

These are instructions for each edge, counted by Callgrind over `time_reading` on 100,000 rows, so without AVX-512. The machine was
too busy for times to mean anything. The figures after the change include the listing's look at the first rows.

| File | Weights ignored: before | After | Weights read: before | After |
|---|---|---|---|---|
| Two ids | 112 | 114 | 112 | 114 |
| Two ids and a weight | 153 | 159 | 211 | 215 |
| `src,dst,weight,seen` | 163 | 204 | 2,179 | 273 |
| `seen,dst,src,weight` | 1,318 | 591 | 1,873 | 927 |

The one real loss is a wide file whose weights are ignored, because its fields must now be counted to notice a shifted row.

## Wrong guesses

- The first look at a file in a bucket used the workers' reads of 8 MiB. Listing and reading a gzip file of 9.9 MB fetched 18.3 MB. The look now
  reads as it would from a folder.
- With string ids, we first refused any first line `0,1`, which pandas writes above columns without names. It is also the first edge
  of many graphs, so it is now refused only if the next line has letters.
- Counting every field made the general parser 18% dearer on reordered columns. The portable fast path now takes columns in any order.

## What still cannot be known

Two or three columns without names are taken as source, target and weight. A pandas index without a header, or a column of
timestamps, looks the same. The first edge that each job prints is the only defence.

## Spaces beside string ids, and advice

`ann, bo` made ` bo` a vertex of its own. Always trimming was the plainest rule, but pandas and Polars write the id ` a` without quotes, so it would
have merged two vertices in silence. Always refusing would have turned away a file whose header shows that it pads. So a padded header or `--delimiter ', '`
trims, quotes or an option on quoting keep the spaces, and anything else is refused. A new `--trim` would have taken a name from users' programs.

Refusals advised `--ids string` for any cell that was no number, which read an adjacency list, an `NA` and a repeated header as vertices. Wording the
advice more carefully for each case would have been one more guess. Now `text/advice.rs` reads the first 64 KiB again under each delimiter and kind of id,
and names only options that work, with the first row that they give. Its first version advised strings for a stray header among numbers, so a first row of numbers rules that out.
