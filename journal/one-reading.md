# Deciding a table's reading once

## The problem

Six open bugs gave a wrong answer on an input that had two readings. Each page argued that no fix exists, because two inputs with the same bytes meant two graphs.
The code guessed instead: by a dictionary of English for the keys in folders' names, by the first rows of up to three parts for a job's output, and by whether a Series repeated a value.
Each tester found a word or a row that the guess lacked, and each repair refused some sound input.

## Options

| Option | Outcome |
|---|---|
| Better guesses | Two rounds of them left the six bugs open. |
| Refuse whatever is not certain, such as every part without a header beside one that has it | That refuses what Spark, Dask and `split` write. |
| **Refuse what has two readings, and read what has one** | This was chosen. Each refusal names its option. |

`listing/decision.rs` records what takes several files to know: whether a receipt shows a job's output, whether a part lacks a header, and what the numbers are called.
A worker checks each file against that record. It still finds a file's delimiter and header by that file's first line, in `text/top`, because tables that mix them are read rightly today.
The signs that only refuse a file, such as a name like `nodes.csv`, stayed too. Deleting them would turn refusals into wrong answers.

We considered recording one dialect for a table, and rejected it. A worker would still have to find its own file's, in order to check it. So no code would go, and the only change would be to refuse tables that mix delimiters.

To find a part without a header, the listing reads 8 KiB of each text file. Beyond 256 files it reads two parts of each write, and a worker refuses a later part that contradicts them. Parquet costs nothing more.

## What changed

A hook in the listing of `923f5424` gave each input to both readers, in the tests of `formats` and in 14 files of Python's tests. Inputs in buckets, and the test that damages each byte of a Parquet file, were left out.
That made 23,729 listings, most of them seeded random ones. None became another graph.

| The new outcome | Listings |
|---|--:|
| Refused: string ids in parts without a receipt | 973 |
| Refused: a second column of seeds that is no weight by its name | 360 |
| Refused: a key that takes several numbers | 43 |
| Refused: an id with an exponent | 6 |
| Refused: a reordered header beside a part without one | 1 |
| Read: the id `1.0` | 3 |

## The size of the crate

Deleting the guesses saved about as much as the new readings cost, and new features took the sources of `formats` from 16,864 lines to 17,325. These are all lines of its `src`, with unit tests and comments.
A search for repeated passages found nothing worth removing, but reading the whole crate found the same logic in different words. Writing that once has left about 16,850 lines. `node` went from 5,585 to 5,399.

| What was there several times | Lines saved |
|---|--:|
| Parquet's reader had four decoders behind one trait, two walks over row groups, three loops over batches, and its own varint | 206 |
| The writer had one path for flat columns and one for nested ones, and a list was read back twice. A lift and its hashing each copied the ids | 156 |
| Text had three loops over lines, and the grammar copied its request's fields. Files, bundles and WebGraph's graphs were each opened in several ways | 78 |
| Two enums said what a table's rows are, two what is wrong with a line, and four functions told an outage from a refusal | 36 |

The builds from before and after wrote the same bytes for 39 files of outputs and generated graphs, and gave the same result for 509 variants of twelve tables, but for the changes below.
The aim of 16,000 lines is missed. What is left is formats, vectorised parsers and refusals, each of which has its test.

## Tables as users save them

Those variants, and what pandas, NumPy and R write, found these:

- No option could read `--pairs` without a header if it began with `0,1` or had string ids, and the refusal advised an option of the edges. `position:1,position:2` now says that there is none.
- `--within` or `--without` with two ids on its only line silently lost the second. It is refused.
- A table of no bytes, as a failed export leaves, silently removed no vertex. An empty list is valid, so it gets a warning.
- pandas' `Unnamed: 0` made a header pass for a row, unless another name was well known, and the refusal of its `,0` blamed a missing id.
- `1.001E+03` was refused, although it has all of its digits.

Ids that differ only in their Unicode form stay different ids, so in `--within` one in the other form is ignored like any id that is no vertex.

## Wrong guesses

- Any two names seemed safe where direction does not matter. But Python's `{"a": ["b", "c"], "b": ["c", "a"]}` is also two vertices' neighbours, and `friend,since` below `user=7/` lacks an end. Both are still refused.
- We took a pair for the ends unless two unknown names stood before it. A tester found that `From Bank,Account,To Bank,Account` then ranked the banks, so the two may now stand anywhere.
- A Delta table is still refused for `u,v`. Python chooses its columns before it knows the program, and the engine would take that choice for the user's.

## Splits within a row group

On a disk, the splits that share a row group each read and decode its dictionary. These are the bytes read, in sizes of the file, and the processor time for an edge.
One thread read 128 splits of the 16.6 million edges of `generated:web?scale=20&ids=scrambled`. The figures are medians of three turns of a dev build, on a busy host.

| Written by | Rows in a group | Today | Without reading a shared group at once | Ending splits at groups, as in a bucket |
|---|--:|--:|--:|--:|
| pyarrow | 1,048,576 | 8.9, 36 ns | 3.6, 46 ns | 1.0, 15 ns |
| pyarrow without a dictionary | 1,048,576 | 8.9, 30 ns | 1.9, 28 ns | 1.0, 22 ns |
| DuckDB | 122,880 | 1.8, 30 ns | 1.8, 29 ns | 1.0, 19 ns |
| `lockstep generate` | 131,072 | 1.9, 12 ns | 1.2, 13 ns | 1.0, 9 ns |

Reading fewer bytes gains no time. Ending splits at groups does, but of pyarrow's file it leaves seven splits in eight empty, and the load's sample and its shares assume equal splits.
It has not been adopted, since its effect on the advice of memory and on small files is not measured.
