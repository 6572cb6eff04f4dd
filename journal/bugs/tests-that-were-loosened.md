# Several tests had lost cases or bounds

**Harm:** test. **Status:** fixed. **Found by:** a review of the tests' history.

**How it showed.** A review of the history found tests that had been changed to fit the code.

**Cause.** Copies on peers and moves changed what a fault costs, and the tests were narrowed instead of extended.

**Fix.** The tests of incremental checkpoints run on the default schedule again. That schedule goes by the clock, so they hold the job until a checkpoint is due. The pause follows from what the first copy took, so that even a short job reaches its second incremental checkpoint. The tests of damage, of regions and of communities have their cases with one lost worker again. In the tests of silence only a worker whose executor alone was frozen may rejoin, and it must have left first. The Graphalytics test is reported as skipped when its graphs are absent.

**Test.** `on_the_default_schedule_a_loss_resumes_from_the_last_incremental_checkpoint`, `on_the_default_schedule_paths_and_components_resume_from_an_incremental_checkpoint`, `communities_are_found_again_to_fit_a_checkpoint_and_pagerank_keeps_its_bits`, `one_lost_worker_whose_saved_files_are_damaged_costs_no_checkpoint`, `a_checkpoint_outlives_a_lost_worker_and_any_part_of_the_saved_graph`, the tests in `recovery/silence.rs`, and `all_24_cases_pass_on_a_cluster`.

**Cost.** None.

**The tests today.** `on_the_default_schedule_a_loss_resumes_from_the_last_incremental_checkpoint` has become `on_the_default_schedule_a_loss_resumes_from_the_last_checkpoint`.
`on_the_default_schedule_paths_and_components_resume_from_an_incremental_checkpoint` has become `on_the_default_schedule_paths_and_components_resume_from_a_later_checkpoint`.
