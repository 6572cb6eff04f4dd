# The advice leaves out the table of pairs

**Harm:** repeated refusals, each after the load. **Status:** open. **Found by:** a tester of the limits.

**How it showed.** `bfs` was asked for 3 million pairs. It was advised about 93 MiB, then 160, 243, 347 and 478. It was also offered more workers, although each holds all pairs.

**Likely cause.** `Budget::foresee_table` is never told of the pairs. `Tables::read_pairs` stops at the first refusal, so it reports the need of a part of the table.

**Test.** `test_the_advice_is_enough_for_a_large_table_of_pairs` is expected to fail. It runs only with `--runxfail`.
