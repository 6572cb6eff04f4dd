# A held job of an earlier release hangs its submitter, or is cancelled with its parts in place

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Submitting a queued job again got no answer while a migrated store held it. Cancelling a job that `store migrate` had held succeeded, and left its claim and its published parts.
In an adopted copy of a store of `cfb7f4f` or `2fdcd74`, `resume` was accepted although the original was running the job on the same machine.

**Cause.** `awaits_pin` in `crates/control/src/coordinator/requests/submission.rs` waits for a listing that nobody makes for a held job. `held::rule` only logs the end of a cancelled job, which is right for a copy but not for the original.
`original::check_stopped` skips the beacons that it cannot decode, such as those of these releases.

**Fix.** No submitter waits for the listing of a held job. In a store that has not been adopted, a held job whose claim names that store is cancelled like any other. `resume` compares the bytes of the original's beacons, so a beacon in any format shows that its cluster is running.

**Test.** `test_a_repeated_submission_of_a_held_job_gets_an_answer` and `test_cancelling_a_job_that_a_migration_holds_frees_its_output`. For the third case, `a_job_is_not_resumed_in_a_copy_while_a_cluster_of_an_earlier_release_runs_it` simulates a beacon that cannot be decoded. No test runs the earlier release itself.

**Cost.** None.
