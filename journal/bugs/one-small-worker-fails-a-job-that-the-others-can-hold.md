# One small worker fails a job of pairs that the others can hold

**Harm:** a needless failure. **Status:** open. **Found by:** a tester of the core.

**How it showed.** Three workers of 200 MiB finish `sssp --pairs`. With a fourth of 68 MiB beside them, the job failed with "it needs 4 workers with --memory 303MiB".

**Likely cause.** Every member holds all pairs, but `Budget::need_to_hold` reports that fixed need as bytes for each partition. The leader cuts the small worker's share, which raises that figure, and applies it to the large workers too.

**Test.** `test_a_small_worker_does_not_fail_a_job_whose_pairs_the_others_can_hold` is expected to fail. It runs only with `--runxfail`.
