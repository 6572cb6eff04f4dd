# A restored job that had finished failed beside its marker

**Harm:** a wrong verdict, for good. **Status:** fixed. **Found by:** a tester of the new backups.

**How it showed.** A job was open in a backup and done afterwards. After the restore it failed if the new coordinator was refused its output for 10 s. If it was held for its input, `resume` failed it and `cancel` cancelled it.

**Cause.** The search for a receipt took a refusal for an answer, and a job that was held for its input was never searched for.

**Fix.** For a job from a backup, only a missing bucket ends that search. A held job's cancellation looks at the output first, and a resumed one is searched for like an inherited one.

**Test.** `a_store_that_knows_it_is_restored_outlasts_a_refusal_of_a_finished_jobs_output`, `an_adopted_backup_does_not_cancel_a_held_job_while_its_output_is_out_of_sight`, and `test_a_finished_job_that_a_restore_holds_for_its_input_is_found_done`.

**Cost.** Such a job cannot end until the coordinator may look at its output.
