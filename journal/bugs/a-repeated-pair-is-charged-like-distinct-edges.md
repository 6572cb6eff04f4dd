# A pair that is repeated millions of times was charged like as many distinct edges

**Harm:** memory. **Status:** fixed. **Found by:** a tester with a log of calls.

**How it showed.** PageRank of 50,000 vertices, with one pair 4 million times, asked for over 350 MiB a worker and then used 104.

**Cause.** The repeats lie in one partition, for each of whose edges a builder was given 76 bytes. Most of those are for distinct ends.

**Fix.** `memory/building.rs` charges the partition of a single vertex what its edges take: 16 bytes each if its ids are close, and otherwise 30, or 62 with weights. The job runs in 128 MiB.
To take nothing for a repeat, a block would need a count for each edge, which every edge loop would have to read.

**Test.** `test_a_pair_that_is_repeated_millions_of_times_is_ranked_in_little_memory`.

**Cost.** None.
