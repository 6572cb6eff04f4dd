# Recognising what an input is

## The problem

Lockstep read every visible file under `--input` as a list of edges unless a line failed to parse. Many other things
parse. At `cfb7f4f`, `lockstep run wcc` ended as `done` on each of these:

- a Delta table written by `deltalake` 1.8 and then overwritten, named by its folder, a partition, a glob or its parent;
- the `data/` folder of an Iceberg table written by PyIceberg 0.12 and then overwritten;
- CSV that Spark 4.3 had partitioned by `src`, and Parquet that it had partitioned by `weight`;
- a NetworkX adjacency list, a METIS ring and a bipartite KONECT file;
- UTF-16 text without a byte order mark, with `--ids string`.

A Matrix Market file lost its symmetry and gained its size line as an edge. GML, Pajek, GraphML, ORC and bzip2 did fail,
but with errors about columns or carriage returns.

## A file's first 8 KiB decide its format

DIMACS used to go by the file's name, and Matrix Market could have done the same. But then a file under any other name
would still be misread, and its banner is unambiguous. So the first 8 KiB are decompressed when a file is opened, once
for all of its splits. The stored bytes are kept for the reader, so nothing is fetched twice. A name ending in `.gr` or
`.mtx` still holds a file to that format, so that one with a damaged start is refused.

Other formats are refused by name. A false match would refuse a good file, so a magic number counts only in a file that
is not text: a string id may start with `ORC` or `BZh`. METIS has no mark, but it lists each edge at both ends, on the
lines that the ends number, and that is what is tested. `3 3 / 2 3 / 1 3 / 1 2` is both a METIS triangle and four
plausible edges, so fewer than four such edges count only in a file named `.graph`.

## Matrix Market shares the DIMACS reader

Both declare their sizes and number their vertices from 1, so one reader does the splits, the range check, the count
and the isolated vertices. Two first attempts were wrong. Counting every line that is not a comment turned a stray line
into a wrong count, without its line number. Giving the mirror images after each batch made the order of the edges
depend on the splits.

With `--undirected`, mirroring a symmetric matrix and then adding reverse edges would give each edge twice in each
direction. Refusing the option would punish a user who states something true. So the reader then gives the stored
entries alone. The only difference left is that a self-loop counts twice, as it does in any undirected job.

## Tables are refused and not read

Reading a table's current snapshot takes more than its list of files: it takes checkpoints, deletion vectors, equality
deletes and column mapping, for three formats. A reader that knew only some of them would again be silently wrong. So
Lockstep looks for the log's folder among the listed files and in each folder above them, and says how to export the table.
In a bucket that costs up to four listings for each folder above the input, and the folders are asked at once.
Each stops after 100 names, because an unrelated folder named `metadata` may be huge.
A listing that is denied counts as empty, because a user may have rights to one prefix alone.

The checks on a folder go by names and markers. Comparing contents would find more copies, but would read the input a
second time. `_temporary` alone does not refuse a folder, because a straggling task can leave it after the commit.

No Hudi or Databricks writer was at hand, so their tests use layouts written by hand.
