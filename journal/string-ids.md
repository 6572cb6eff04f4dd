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
