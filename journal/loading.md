# Turning ids into indices

**Problem.** Loading is a third of the main job. At the baseline (`d119af3`) the largest item in a profile
of the whole job was giving ids dense numbers, at 17%, and with random 64-bit ids it was far worse. The
target's 4 billion ids are sparse to any one partition, so that is the case that counts.

Figures are milliseconds of processor time a worker (16.8M edges each) on a busy Xeon, single runs.

**Sparse ids.**

| Option | Result |
|---|---|
| A hash table, then sorting the distinct ids (the baseline) | Building took 2.0 to 2.4 s on a power-law graph with random ids, against 0.9 to 1.2 s with dense ones. The table is 32 MB, so every id misses the cache. |
| Dealing by leading bits until a bucket is dense or tiny (`0115ef3`) | 1,030 ms of numbering on that graph, and 970 on `kron24` with random ids |
| The same after weeding out repeats with a 768 KiB cache (`c4e60c0`, kept) | 680 ms on `kron24` with random ids |

**Dense ids** use a bitmap with a count beside each word. Compiling it for the processor's own bit count,
chosen at run time, and keeping word and count in one fetch took `web24` from 340 ms to between 220 and 290.
Writing each id to its place in the list while looking it up seemed free, and was the dearest part on `kron24`
(404 ms against 300 for listing them from the bitmap).

**Routing.** A vector for each partition and column took 201 ms on `kron24`; one flat array takes 147. Chunks
of a sorted input go on whole, which removes the step's 97 ms on `web24`.

**The allocator.** One worker of 16 threads loaded `web24` in 2.1 to 2.5 s where 16 of one took 1.9 to 2.0.
With mimalloc it took 1.4 to 1.5, but `kron24` then peaked at 17 bytes an edge rather than 11, and freed
memory lingered where the budget cannot count it. The cause was ours: pages of 256 KiB and frames just over
the threshold, each mapped and unmapped under the one lock of the address space. With pages of 4 MiB
(`9ebe02d`) the system allocator takes 1.6 to 1.7 s, the same as 16 workers in that run.

**Later.** [The router and the builder were rewritten](unordered-input.md) for rows in no order, and [a third way to number ids](planning.md) was added.
