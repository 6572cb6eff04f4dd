# Fuzzing the decoders

Lockstep decodes what peers send, what it saved in the store, and users' files. Checksums and tests of damaged bytes
cover accidents, but say nothing of bytes that pass their checksum, and a few of the loops behind the decoders are `unsafe`.

`scripts/fuzz` runs libFuzzer with AddressSanitizer over `fuzz/`, one binary with 17 targets. A target fails on a panic, a minute
on one input, an allocation of over 256 MiB (inputs have 16 KiB at most), an access out of bounds, or a wrong answer. The seeds come
from the real encoders each time, and the binary stops if one is refused, so a target cannot go stale and test only a refusal.

## Targets

The figures are of each one's last run without a finding, of 150 to 200 s on one core of a machine with a load of 50 to 330.
*Edges* are those of the control flow that libFuzzer saw taken, in Lockstep and its libraries.

| Target | What it gives to the real code | Oracle | Inputs | Edges |
|---|---|---|---|---|
| `handshake` | A recorded handshake, to either end | nobody is let in | 296,696 | 5,713 |
| `control` | Messages in each direction, beacons, histories | encode, and decode again | 134,830 | 6,052 |
| `log` | Entries, with and without a right checksum | the same | 134,543 | 4,327 |
| `frames` | The bytes of a relay's two links | | 63,772 | 2,144 |
| `supersteps` | Plans, values, requests and notes, to a member that runs one of six jobs | | 72,790 | 15,221 |
| `shuffle` | Cuts, and chunks to build a partition from | it is saved whole; a search of the cuts | 491,231 | 2,195 |
| `bundle` | A bundle, with and without right checksums | both ways of reading agree | 331,222 | 1,064 |
| `checkpoint` | Saved state, from which the job goes on | | 103,774 | 14,261 |
| `partition` | A saved partition, on which a job runs | encode, and decode again | 193,818 | 13,362 |
| `prepared` | All files of a prepared graph, with right checksums | whole against split | 152,224 | 3,345 |
| `text` | Edges as text | a plain parser; whole against split | 77,196 | 2,701 |
| `strings` | Text with string ids | whole against split | 70,698 | 2,182 |
| `dimacs` | A `.gr` file | the same; plain against compressed | 130,199 | 2,260 |
| `compressed` | gzip and zstd | the library alone, and then plain text | 212,648 | 3,713 |
| `parquet` | Six codecs and six encodings, as edges and as a part | whole against split | 93,352 | 11,865 |
| `webgraph` | Properties, graph and offsets | the same | 37,621 | 4,329 |
| `generated` | A `generated:` URL | print, and parse again | 469,970 | 1,639 |

## Findings

None was an access out of bounds or a wrong answer. Each has a test in `scripts/test`.

| Found by | Fault | Now |
|---|---|---|
| `frames` | A header alone reserved 4 GiB | Memory grows 16 MiB at a time |
| `control` | A few bytes of owners, written as runs, took 965 MB | At most 2^22 partitions |
| `parquet` | A list of strings' lengths in a small file took 369 MB | It is held to its page's count and its group's rows |
| `shuffle`, `prepared` | The cuts' counts overflowed a sum | Refused |
| `partition` | A block's counts of rows overflowed | Rows, edges and degrees must add up |
| `supersteps` | A short note of slots was indexed past its end | A malformed frame |
| `supersteps` | Slots sent to a member that is not their relay broke an assertion of the barrier | The same |
| Reading the code beside those | A Parquet dictionary is allocated by its count, of up to 2^31 | It is held to its bytes |
| The same | A prepared graph could claim 2^32 partitions, which the coordinator allocates by | Its files must hold them |
| The same | A checkpoint could name a vertex, and a note a hub, that there is not | A damaged checkpoint; a malformed frame |

The checks cost a step for each page, frame, hub's message, sender or long row, and none for each edge. They were not timed.

Two alarms were the harness's fault. A `generated:` URL asked for 10^17 links, which rightly takes long. And `wcc` panics on state
that it never made, which the engine catches as it does any program's panic.

## Planted bugs

`scripts/fuzz check` found both. AVX2 code that takes `:` for a digit failed against the plain parser at the 135th input.
Packed ids that are read a word at a time too near their end, with the assertion weakened to match, were a `heap-buffer-overflow`.

## The same inputs in CI

A fixed seed is not enough, since coverage varies with threads and hash tables, and guides all that follows. So `scripts/fuzz check`
keeps nothing, and makes each of 10,000 inputs from a seed by a few mutations. Hashes of the first 600 were alike in repeated runs of
14 targets of the 15 tried. The seeds of `handshake` hold fresh random keys, so its inputs differ. So did two more targets' hashes,
until libFuzzer was told not to run an input again when it suspects a leak. The check took 120 CPU seconds, and the first build about 660.

## What is not covered

- **A Parquet page** is unpacked into as much memory as its header asks for, up to 2 GiB. An executor admits that size first, but this target does not, so its limit is that high.
- **A partition that adds up but contradicts itself,** as by an edge from a sender that it lacks, can still panic in a superstep.
  That fails the job, and `partition` allows it. Checking would take a pass over every edge, for bytes that have passed a checksum.
- **Messages and log entries are decoded, but not given to the state machines.** Only holders of the secret can send them, who can run code anyway.
- **Not fuzzed:** HTTP, the terms inside a handshake, the frames of sampling, of regions and of sorting strings, and initial values as text.
  The C in zstd and aws-lc is not instrumented.
