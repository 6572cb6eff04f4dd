# String ids

**The problem.** Crawls name pages by URL. A hash of 64 bits would be the cheapest number for one, but among 4 billion
strings two share a hash with a chance of about a third, and hashes scatter a site's pages over all workers.

**The choice.** A string's number is its place in byte order, found by a sample sort of each split's distinct strings.
That is exact, keeps a site together, and comes out the same in every attempt, so checkpoints need no record of it. It also
makes "the smallest id" of `wcc` and `cdlp` mean the first string.

**Where the strings stay.** Partition *n* keeps the *n*th run of the sort, and not the strings of its own vertices. Labels and
predecessors are other vertices' ids, and need a lookup when the output is written in any case. Using that lookup for the `id`
column too leaves one mechanism, and regions work unchanged: a renumbered vertex's name is its string's number. The other
layout was not built.

**Tabs have no quotes.** Read with CSV's rules, the titles `"Heroes"` and `Heroes` would be one vertex.

## What they cost

PageRank on `generate web --scale 22` (4.2 million vertices, 67 million edges), and on the same graph with a URL of 63 bytes
for each id, in the same order. Four workers of four threads, with files in memory, on 16 cores that other work was using too.
Medians and ranges in seconds, of 7 runs with numbers and 5 with strings.

| Input | Size | Load | Of that, reading | Write | Peak of a worker | Saved graph |
|---|---|---|---|---|---|---|
| Text, numbers | 1.0 GiB | 0.43 (0.40–0.51) | 0.11 | 0.03 | 219 MiB | 191 MiB |
| Text, strings | 8.0 GiB | 3.5 (2.7–5.3) | 1.9 | 0.29 | 262 MiB | 251 MiB |
| Parquet, numbers | 256 MiB | 0.47 (0.45–0.98) | 0.16 | 0.03 | 226 MiB | 191 MiB |
| Parquet, strings | 510 MiB | 4.8 (3.6–6.1) | 3.3 | 0.38 | 275 MiB | 241 MiB |

So strings load 8 to 10 times slower, which for text is the ratio of the bytes. The sort counts as `survey` in a report,
which took 1.0 to 1.4 s. Supersteps sent 699 MiB in all four cases, so the locality is kept. Parquet's dictionaries are not
made use of: each row's string is hashed.

Numbers load as before: the commit without strings took 0.47 (0.38–0.76) from text and 0.50 (0.43–0.59) from Parquet.

With `--memory` of 100, 150, 200 and 260 MiB, `wcc` on the strings was refused as too large, at peaks of 76, 117, 165 and 168 MiB.
What the first two said it needs (117 and 176 MiB) was only what the stage at hand wanted. It takes 372.

## What went wrong

- A program is built again once `--source` has its number, and a Python program's library refused to be opened twice.
- The test that kills a worker while strings are fetched let the links run too fast. In 1 of 18 runs under load the kill came
  after the parts were written, and so caused no second attempt. At an eighth of the pace, it landed in 40 of 40.
