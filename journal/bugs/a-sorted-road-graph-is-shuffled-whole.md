# A sorted road graph was shuffled whole

**Harm:** time. **Status:** fixed. **Found by:** a benchmark on separate machines.

**How it showed.** `sssp` on 893 million junctions spent 27 s of a load of 38 in the shuffle, on eight machines. The input was sorted, so hardly any of it should have moved.

**Cause.** A job that may settle interleaves its partitions, so that each worker has two stretches of ids that lie far apart. But splits were given to their readers as if the partitions were in the order of their ids.

**Fix.** The splits of such a job go to the owners that their ranges will have once they are interleaved. On eight emulated machines with links of 400 Mbit/s, one run each gave these figures.

| Job | MB that a machine sent, before and after | The shuffle's seconds |
|---|--:|--:|
| `sssp` on a grid of 36 million junctions | 85, 0 | 2.1, 0.0 |
| `bfs` on `web24` | 47, 0 | 1.1, 0.1 |
| `bfs` on 40 copies of cnr-2000 | 33, 1 | 0.8, 0.0 |

**Test.** `each_split_of_an_even_sorted_graph_is_read_by_its_owner_although_the_partitions_are_interleaved`.

**Cost.** A graph whose ranges turn out unlike is mixed and not interleaved, which nobody knows before it has been read. If it is sorted, such a job now moves nearly all of it, where it used to move a part. That was not measured.
