# The advice is too low for a graph of mostly isolated vertices

**Harm:** a second refusal, after the load. **Status:** open. **Found by:** a tester of the limits.

**How it showed.** `--vertices` listed 60 million ids, and a thousand edges lay among the lowest. The advised 661 MiB was refused with 710.

**Likely cause.** `Counts::in_one_partition` scales a member's bytes by its largest partition's share of the edges, although here those bytes are evenly spread lists of vertices. The survey's estimate leaves those lists out.

**Test.** `test_the_advice_is_enough_for_mostly_isolated_vertices` is expected to fail. It runs only with `--runxfail`.
