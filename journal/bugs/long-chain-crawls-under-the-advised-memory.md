# A long chain crawls under the advised memory

**Harm:** time. **Status:** open. **Found by:** a tester of the limits.

**How it showed.** On a chain of 4 million vertices, `scc` took 16 processor seconds for its 399 supersteps with ample memory. Under the advised 374 MiB, 86 seconds brought it to superstep 28, and a worker used only 150 MiB. `kcore` did the same.

**Likely cause.** These programs take messages early, so a superstep has many passes over a few vertices. Under the advice some pages lie on scratch, and each hop seems to read whole pages again. That was not traced.

**Test.** `test_a_long_chain_is_at_most_twenty_times_as_slow_under_the_advised_memory` is expected to fail. It runs only with `--runxfail`.
