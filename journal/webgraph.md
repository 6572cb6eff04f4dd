# Reading WebGraph's format

A BVGraph is one stream of bits. A list may copy from the 7 before it, and nothing marks where one starts. The `webgraph`
crate (0.7) opens only local files, wants an index of all offsets for random access, and unwraps every read. We need ranges
of a file in a bucket, and errors.

## Through the crate's traits

The crate's iterators are generic over a `Decode`, which gives the numbers of a list. Ours reads a range through the store,
and bounds each number before the crate allocates by it. Errors unwind, because the trait cannot return them.
To start in the middle, the crate asks for random access to the lists in the window, and to those that they copy from. That is at most
`windowsize` × (`maxrefcount` + 1) lists, usually 28, so a *mark* holds just their offsets. The listing has up to 4,500 marks.

Marks come from `NAME.offsets`, or else from a scan that passes over the lists without building them. The alternative to a scan
was one split, as for gzip, which would put all edges in one worker's spool. `NAME.ef` is a dump of the crate's structures in memory,
whose header names their Rust types. Reading ranges of it would tie us to one version's layout, so it is ignored.

Each split checks that its last lists end where the next mark says, so the offsets need not be trusted. No split sees all
the arcs. For DIMACS the first split counts them, but here that would be the very scan that offsets avoid. So the count is checked where
the executors, and the reference, add up their splits anyway.

## Measured

cnr-2000 as published (325,557 vertices, 3,216,152 edges, written by the Java library in 2010), and 64 copies of it
side by side. Release build, files in memory, on a machine with a load of about 55 on 32 cores.

| One thread | |
|---|---|
| The crate's own reader of a mapped file, summing ids | 9.5 ns an edge |
| Ours, into batches | 14.0 |
| The same edges as text | 6.0 |
| Listing the 64 copies (206 million edges) from their offsets | 0.18 s |
| Listing them by a scan | 1.4 s |

The file is 37 times smaller than the text, but from memory it is slower to read.
`pagerank`, `wcc` and `checksum` on cnr-2000 verified against its edges as text, which the crate's own reader wrote.

| Damage to cnr-2000.graph, half of the time with offsets | Cases | Refused | A valid graph of the same size |
|---|---|---|---|
| One flipped bit | 400 | 291 | 109 |
| 4 KiB of zeros | 100 | 100 | 0 |
| 4 KiB of noise | 100 | 100 | 0 |

One of the 291 shows only in the count of arcs. No run crashed, or took over 24 MB.

The crate applies `zetak` only to codes that `compressionflags` names, but the format's default code for residuals is ζ with
that *k* too. So we name it before the crate sees the properties.

## What it costs to build

The crate has no default features to turn off. It brings 69 crates, which take 54 s in the tests' profile (11 of them for `sux`),
and 28 s to check. Each can be had under Apache-2.0, MIT, BSD or Zlib terms. `dsi-bitstream` alone takes 3 s, but we would then
keep a decoder of our own, and the tests would still need the crate's compressor. They are not built unoptimised,
for [the reason found before](test-time.md#what-failed).
