# The weight of an edge that `--without` leaves out failed the job

**Harm:** a needless failure. **Status:** fixed. **Found by:** a tester of the loader.

**How it showed.** The only negative weight was on an edge to a vertex that the job left out, and `sssp` failed for it.

**Cause.** The reader checked weights as it parsed them, and the sieve saw a batch only afterwards.

**Fix.** In a job with `--within` or `--without`, the reader passes on any weight, with NaN for one that is no number. The job and `verify` check those that stay.

**Test.** `test_a_bad_weight_fails_a_job_only_if_its_edge_stays`.

**Cost.** Such a job goes over its weights once more, and its error names the file and the edge instead of the line.
