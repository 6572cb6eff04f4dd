# The advice for a subgraph is refused again and again

**Harm:** repeated refusals. **Status:** open. **Found by:** a tester of the loader.

**How it showed.** `cdlp --distinct` on 8 million edges was advised 54 MiB, then 59, 65, 74 and so on. No refusal named the scratch space that it lacked. A large `--within` did the same.

**Likely cause.** `Sieve::prepare_for` and `Repeats::find` run before the survey. Nothing has been foreseen by then, so they report a quarter more than the process holds.

**Test.** `test_the_advice_is_enough_for_distinct_edges` is expected to fail. It runs only with `--runxfail`.
