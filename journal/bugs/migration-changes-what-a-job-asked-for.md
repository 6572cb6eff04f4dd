# A migration changes what a job asked for

**Harm:** a job stays on a fraction of its workers, and a repeated command is refused. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** When the workers of an upgraded cluster came back some seconds apart, a job that had used all of them ran on the first alone. A `prepare` of the first release, repeated word for word, was refused for having other options.

**Cause.** `convert::entries` in `crates/migrate` drops the number of workers that the job had, so admission sizes it by those that have joined. A resubmission is compared by the layout that a release derives from its options, and that of the first release differs from today's.

**Test.** `test_a_prepare_of_the_first_release_can_be_repeated_after_the_migration` and `test_a_migrated_job_gets_all_of_its_workers_back_from_a_slow_rollout`, in `python/tests/known_issues/test_known_store_tools.py`, are expected to fail. No fix has been tried yet.
