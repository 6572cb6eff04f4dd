# A search from each source is never replayed

**Harm:** time. **Status:** open. **Found by:** a tester of replay.

**How it showed.** `sssp --strict --each-source` lost one of four machines. All workers computed every superstep since the checkpoint again, and `supersteps_replayed` stayed 0. With one source, only the lost partitions do.

**Likely cause.** No log is kept for a program whose values grow, since a replay would pass over the admission of that memory. That is on purpose, but the promise of replay has no such exception. `--nearest` is not replayed either.

**Test.** `test_a_search_from_each_source_is_replayed` is expected to fail. It runs only with `--runxfail`.
