# Signed ids, and output in the input's type

## The problem

The README promised any 64-bit number, but `wcc` on ids that DuckDB had hashed to `bigint` failed at the first negative one, in text and in
Parquet, and `--source -5` was a usage error. The output was always `uint64`, whatever the input's type.

Text makes this harder than it looks. It declares no type, its only negative id may be in the last line of the last file, and -1 has the
same 64 bits as 18446744073709551615.

## What the engine holds

| Option | For | Against |
|---|---|---|
| An option such as `--ids signed` | Nothing has to be found out | The user must know what is in terabytes of text |
| The id plus 2^63, in a signed graph | Every program's `min` is right unchanged | The type is known only after all edges are spooled, so they need a second pass; and the id 5 is no longer 5 for a program |
| The id modulo 2^64 | Loading and supersteps do not change, and `checksum` is defined so | A program that orders ids must be told the signedness |

We chose the last; the others were not built. Readers note the declared types, the union of the ids' bits, and one file each with a negative
and a large id. The notes ride on the survey's existing reduction, and merging them is idempotent, so it does not matter who read a split or
how often. The result is saved in the survey and in a prepared graph's manifest, whose format therefore rose to 3.

The program is built again once the type is known, as it already was for string ids. `wcc`, `cdlp` and `sssp --predecessors` compare by the
signedness. A compiled Python library has one word that tells it how to widen an id, and a second manifest with signed identities, so
Python code sees the ids themselves. A `Fold` whose identity does not fit the graph's ids is refused, not clamped, since a program may
compare with that number.

Text gives `int64` unless an id is 2^63 or more. The test compares this with what pandas infers from the same files.

## Parsing speed

These are nanoseconds an edge from `time_reading`, on one thread with AVX-512, as the least and the median of 60 trials taken in turns.
The machine had five times more runnable threads than cores, so differences of a tenth mean little.

| Text | Before | With a second pass for the bits | With the bits gathered in the parsers |
|---|---|---|---|
| 20 million edges, ids below 2^24 | 5.1, 7.8 | 5.5, 8.2 | 4.9, 7.7 |
| 5 million edges, hashed and unsigned | 8.0, 13.5 | | 8.9, 14.3 |
| 5 million edges, hashed and signed | refused | | 24.0, 39.2 |

The first version made a second pass over each batch, which we had guessed would be free. The parsers now gather the bits in registers, and
the second pass is made only for a batch in which a top bit is set. The AVX2 parser looks for minus signs only once it has met one. The
AVX-512 parser does not take them, so signed hashed ids are read at about a third of the speed of unsigned ones.
