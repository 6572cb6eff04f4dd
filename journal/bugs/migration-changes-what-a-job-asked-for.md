# A migration changes what a job asked for

**Harm:** a job stays on a fraction of its workers, and a repeated command is refused. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** When the workers of an upgraded cluster came back some seconds apart, a job that had used all of them ran on the first alone. A `prepare` of the first release, repeated word for word, was refused for having other options.

**Cause.** `convert::entries` in `crates/migrate` drops the number of workers that the job had, so admission sizes it by those that have joined. A resubmission is compared by the layout that a release derives from its options, and that of the first release differs from today's.

**Fix.** The migration logs how many workers and attempts each job had. A job that an upgrade sets back takes that many workers in as they return, goes on counting its attempts, and takes no room in the queue. A repeated `prepare` is not compared by the layout that an earlier release derived.

**Test.** `test_a_prepare_of_the_first_release_can_be_repeated_after_the_migration`, `test_a_migrated_job_gets_all_of_its_workers_back_from_a_slow_rollout` and `the_jobs_that_a_migration_sets_back_take_no_room_in_the_queue`.

**Cost.** None.
