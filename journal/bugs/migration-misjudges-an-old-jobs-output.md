# A migration misjudges an old job's output

**Harm:** a job hangs, a sound result is refused, or a store cannot be upgraded. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A job that was resumed in an adopted copy of an earlier release's store waited for ever for a token. A finished job of the first release was said to have a replaced output, because the migrating machine had not seen that folder. A store whose coordinators had used two paths was refused by `store migrate` under both.

**Cause.** `crates/migrate` judges outputs once, from one machine, by code of its own. For a copy it gives jobs new keys but neither tokens nor claims, `Fate::of` invents a fingerprint for an output that it cannot find, and `check_claimed_for` compares URLs as text.

**Fix.** `migrate` changes nothing outside the store. A job keeps its key, and so its claim, which proves the output's folder in place of a token. The leader removes unfinished parts by way of an eraser, and releases claims as for any job, so any leader can repeat those steps.
An open job without a claim, or whose input or claimant is out of sight, is held with that reason. Two paths count as one store if they lead to one folder. A finished output that the migration does not see is known by its files' names, none of which may be younger than the job's end.

**Test.** `test_an_adopted_copy_of_an_earlier_release_resumes_its_job`, `test_a_migration_that_does_not_see_a_finished_output_does_not_disown_it`, `test_a_store_that_has_claimed_outputs_by_two_paths_is_migrated`, `a_queued_job_that_had_not_yet_claimed_its_output_is_held_and_runs_once_it_is_resumed` and `a_job_whose_input_the_migration_does_not_see_is_held_with_that_reason`.

**Cost.** An operator resumes a doubtful job by hand. Unfinished parts stay until the new cluster starts.
