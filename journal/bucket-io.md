# Reading and writing a bucket

**Problem.** The main job had only been timed on folders. Its first run from a bucket spent 29 of its 43 s reading
1.05 GB a worker, over a link that could carry that in 10.5 s.

**Setting.** SeaweedFS with its data in memory, behind a proxy that gives each worker 100 MB/s each way, each
connection 90 MB/s, and each request 30 ms more to its first byte unless the table says 100. Workers have one thread and are
pinned; 62 of them share 16 cores. The machine was busy with other work, at times heavily, so times are single runs and
rough. Counts of requests and bytes are not affected. The proxy costs a worker no CPU, as a real link may.

## Reading the input

| | Before: s, requests, MB | After |
|---|---|---|
| 2 workers of 67M edges, text (2,104 MB) | 29.3, 419, 2,105 | 11.9, 348, 2,104 |
| The same as Parquet (2,141 MB) | 49.9, 1,354, 2,895 | 11.2, 518, 2,141 |
| 62 workers of 270K edges, text, all of loading | 7.0, 2,050, 247 | 1.35, 239, 232 |
| The same as Parquet | 8.7, 4,034, 2,319 | 1.24, 321, 271 |

"After" is with the first three changes.

1. **Four splits at once for each thread**, as far as free memory allows. This needs nothing of the formats, and hides
   the wait for footers as well as for data. Reading ahead within a split was not built: a split is one or two requests.
2. **A file is opened once.** Each split used to read the file's first bytes, and of Parquet its last 8 bytes and then its
   footer. The Parquet reader also fetched again any row group that straddled the end of a request.
3. **Splits end where a request is worth making**: at multiples of 2 MiB in text, and at row groups of up to 2^20 rows.
   Splits of 17,000 rows had each fetched a whole group of 131,072. Some splits are now empty, and a worker may read up to
   one grain more than its share, which is cheaper than sharing it.
4. **A small remainder goes with the request before it**, and **four files are read by turns**. We took four readers
   to be enough for 100 ms, but they kept to one file, and all stood idle while the next was opened.

| Reading 67M edges a worker at 100 ms, s | Parquet | Text |
|---|---|---|
| The first three changes | 16.8 | |
| With the remainder (259 requests became 170) | 15.6 | 13.4 |
| With four files by turns (chosen) | 11.8 | 12.5 |
| The same with six readers | 11.4 | 11.2 |

Six would put half as many requests again on the store, for a gain that we saw only at 100 ms.

Reading is now bound by the link, so **the input's size decides**. The same 67M edges take 1,070 MB as the generator's
Parquet, which is plain 64-bit numbers, 253 MB as Arrow writes them unasked, and 183 MB from DuckDB with zstd. At 100 ms the
last two were read in 5.8 and 5.1 s, before change 4 and on a crowded core.

From a folder nothing got slower. Eight workers read `web24` in 0.40 to 0.45 s before and 0.39 to 0.41 s after, and
Parquet of scale 22 in 0.11 to 0.13 s and 0.11 to 0.12 s (four runs each).

## Aligned blocks

On 16 machines, rebuilding an eighth of the graph read for 40 s, where the whole load read for 15. Our first guess was that 448 requests at once had swamped the store.
A local SeaweedFS served the same ranges in 2.5 and 1.1 s to 448 clients, and in 2.4 and 1.5 s to 32, so that was wrong. But its counters showed that it fetches each of its 4 MiB chunks
whole for nearly any request that touches it. That includes the 8 KiB by which a file is recognised.

| 1,766 MB in 128 Parquet files | Bytes that the server moved, over the input | Its processor time, s |
|---|--:|--:|
| Whole files, from a script | 1.00 | 3.0, 2.6 |
| Aligned ranges of 8 MiB, from a script | 1.00 | 3.1, 2.4 |
| The first 8 KiB of each file, from a script | 0.29 | 0.5, 0.5 |
| A job, with a request for each split of about 3.5 MB | 2.25 | 6.5, 6.3, 6.0 |
| A job, with aligned blocks (`0eaeda65`, chosen) | 1.08 | 3.1, 3.7, 3.7 |

A reader now takes a run of splits of one file, and reads ahead to the next multiple of 8 MiB if all of that is wanted. This replaces reading four files by turns. A Parquet file with other columns, or with large row groups, is not
read ahead, but its requests end at such multiples too. With the server on two cores, 16 workers read four copies of `web24` in 4.9, 3.0 and 3.8 s, against 8.9, 6.9 and 6.6 s. A store that its link limits gains nothing.

The rest of the 40 s is **inferred**, and lies in that set-up. Each machine had written its share of the input to one node of the store, and later read the same share. So all survivors read the lost shares from one or two nodes, through
other nodes' gateways, and the surplus then crossed the store's network too.

## Footers without requests of their own

On eight machines the links carried 1.11 times the input. A footer's request made the server move the file's last chunk once more, and a reader that began in the middle of a file first fetched its start, and so another chunk.
Now a file that is read through has its last block fetched first, with the footer in it. A file that is named as Parquet is opened by its footer, and only the reader of its first split checks its start.

| 1,081 MB in 80 files, at 100 ms | GETs before | After | Other bytes on the loopback, over the input | After |
|---|--:|--:|--:|--:|
| 4 workers | 270, 270 | 190, 190 | 1.12, 1.12 | 1.05, 1.05 |
| 24 workers, which mostly read parts of files, as in a recovery | 465, 466 | 397, 414 | 1.83, 1.84 | 1.62, 1.66 |

Four workers read in 2.7 and 2.5 s, against 2.9 and 3.0. The 24 were bound by their eight cores. Reading ahead to the exact end of a run that stops within a file would save about 2% more in a large load, and was not built.

## Restoring

Opening a saved file and reading its header took four requests, one after another, and then came one for each piece.
Now the trailer and the index come in one read, a member does not read a header that it has in memory, small pieces
are read together, and four requests are under way at once. With one of four workers lost, of 33M edges each:

| | Before: s, requests | After |
|---|---|---|
| The graph, 102 MB | 1.19, 48 | 0.47, 40 |
| The checkpoint, 34 MB | 0.66, 44 | 0.27, 38 |
| All of recovery | 2.17 | 1.07 |

The survey is still written into every graph file, at 24 bytes a partition. By arithmetic that is 2% of the graph at the
target, and nearly half as much again for `web24` on 1,000 workers. We kept it so that any one file is enough.

## Bytes and CPU

| | Bytes | Left by lz4, and its speed | By zstd 1 |
|---|---|---|---|
| The saved graph | 3.05 an edge | 88%, 900 MB/s | 77%, 510 MB/s |
| A checkpoint of PageRank | 16.3 a vertex; the last, half that | 99% | 93% |
| The output | 8.0 a vertex | 100% | 93% |

We compress none of them. zstd would save 2.3 ms of the link for each MB of graph and take 2 ms of the core.

Signing what is uploaded took 2.6% of a worker's CPU in a job of 20 iterations, on a processor with SHA instructions. We
kept it, since over plain HTTP nothing else guards the output. Three parts of 6 MiB in flight, in place of two of 8, wrote
the output in 0.78 s against 0.89 at 100 ms; not adopted, for the reason that six readers were not.

**A checkpoint's cost was half counted.** It was the saving thread's CPU time, but a bucket's bytes are signed and sent on
other threads. With their time added, 150 iterations uploaded 239 MB of checkpoints in place of 443 to 512 MB. The
supersteps' own time was too noisy to show a difference.

## A busy store

A request was tried three times within about 0.3 s, and then its whole split or file began again, after a pause that was
the same on every worker. A single `HEAD` that was turned away also ended an upload that was going well. Now a 503 or 429 is
answered by sending that one request again for up to 10 s, after growing, random pauses, and any reply shows that the
server lives. The executor's own pauses are random too, and grow to 4 ms for each member.

With 62 workers on a store that turns away all but eight requests at a time, a job took 13.4 s in place of 26.7, and
was turned away 973 times in place of 6,430. That counts all the changes of this page, and fewer probes of the store.
Backing off is not free: when 60% of requests were turned away at random, whatever the load, two workers took 4.8 s in
place of 1.9 to write and commit their output, though the whole job took 20 s in place of 28.

## Not done

- A compressed text file is one split, and is read one request at a time. A worker needs four to fill its link.
- Row groups of more than 2^20 rows are still fetched by each split that shares them, up to its last row.
- A job still waits for a worker that alone cannot reach the input or the output. Probing those as the store is probed
  would not do: members that have finished reading, and spares, would pass for witnesses that the bucket is up, and an outage
  for all would evict whoever was still reading. The coordinator needs a witness of its own.
- Amazon's own S3, and TLS, were not measured.
