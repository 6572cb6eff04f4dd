# A job that is done by its receipt reports no skipped seeds, tolerance or aggregators

**Harm:** a wrong report, with exit code 0. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** PageRank skipped a seed and missed its tolerance, and said so. After a restore of the store the job was done again by its receipt. Its report then had `missing_seeds.count` 0, a null `converged` and no `aggregators`, and `wait` mentioned neither the seed nor the tolerance. `louvain` lost its modularity.

**Cause.** `Receipt` in `crates/control/src/output/receipt.rs` has none of these, so `Meter::show_receipt` leaves what the backup had.

**Fix.** The receipt has all three. It must fit in an object's metadata, so if the aggregators take more than about 1,400 bytes, it has the hash of a private file beside the output that holds them.

**Test.** `test_a_job_that_is_done_by_its_receipt_keeps_what_its_report_has_found`, `test_a_job_that_is_done_by_its_receipt_keeps_a_large_aggregator` and `a_receipt_keeps_the_jobs_findings_in_any_script`.

**Cost.** Whoever may read the metadata of `_SUCCESS` sees the small findings. A job with large ones leaves one hidden file beside its output.
